# Changed checks

A test that is replaced must be as strict as before. A model that wrote none of these changes compared each with the test that it replaced.

## Signed releases

[The journal](signed-releases.md#checks) has the reasons for the changes.

| Check | Verdict |
|---|---|
| The tests of the vote, replaced by `signatures.rs` | As strict for the new promise, and they forge both kinds of false release. A release that every provider has signed falsely is no longer caught at run time, by design |
| The tests of a false index, header or order | All four flaws are still tried against `snapshot verify`. A node no longer makes that check, since a flaw changes the pin that an honest provider signs |
| The tests of matching, and of forks that revive entries | As strict. The false tables are gone before the store opens, and a fork below the true release and a power cut at each step are still tried |
| A node leaves a release that is no longer pinned | The behaviour has changed: a signed release counts until it is revoked. Both sides of the new rule have a test |
| Three cases of `a_ledger_that_the_corrected_release_refutes_is_discarded` | **Was weaker.** They corrected a release at the same or a lower block, and the replacement revoked only with a correction at a higher one. It now has those four combinations too |
| `format.rs` no longer surveys a node's own tables | **Was weaker.** Nothing replaced the check of old tables at 91 heights. Each height is now compared with the plain ledger, and its release is checked against itself |
| `routes.rs` compares with the plain ledger, and not a digest | As strict. The line before it already requires the same bytes |
| `a_node_mends_a_spare_release_…` | As strict: the same assertions after a deeper fork |
| `an_archive_does_not_move_onto_an_undone_release` | As strict: the same assertions, and the log is lost later |
| `a_wrong_block_in_the_network_file_…` | As strict. Without the new signature the node would not use the release at all |
| The unknown version in `files.rs` | As strict: 3 is the first unknown one |
| The two `build_refuses_a_ledger_…` tests | Stricter. One uses a release that really is false and adds revocation, and the other refuses without a verdict |
| The script for false-release-outlives-its-fix | As strict. Only its set-up has changed |
| The script for old-verdict-blocks-upgraded-node | Its assertion is stricter. It writes the verdict of 5b2e521 by hand, so it no longer shows that the real program writes those bytes |

Each test in `signatures.rs` has been seen to fail with a fault put in:

| Fault | Tests that fail |
|---|---|
| One missing signature is tolerated | `one_honest_provider_keeps_everyone_…`, `the_signatures_that_liars_supply_…` |
| The shipped snapshot is not installed at the start | `a_node_starts_from_a_signed_release_…` |
| Every node reproduces its release | `one_provider_with_other_entries_…` |
| The folder's notes of signed releases are ignored | `a_ledger_from_a_signed_release_outlasts_…` |
| The newest roster must have signed | `a_later_roster_needs_no_new_signatures` |
| A ledger is deleted in place of its quarantine | `a_trader_who_upgrades_only_the_program_…` |

## Disputes without sweeps

| Check | Verdict |
|---|---|
| `liars_who_dispute_true_proofs_cause_no_rollback_…` | Stricter: no rollback, where one for each start was allowed |
| `a_check_of_old_blocks_that_is_refused_goes_on_…` | Its mechanism has gone. `an_honest_provider_that_has_pruned_the_false_block_still_wins` has the same set-up, and requires the rollback although the provider never regains its blocks |
| `a_late_liar_that_cannot_name_a_block_…` | Stricter: no bundle, where 591 were allowed |
| A late provider that never gives its hashes now gives them after a minute | **Weaker, and left so.** Only a sweep could win the old case. An honest provider reads its hashes from its own tables, so one that serves bundles and never hashes is not honest. It gets a new dispute at each block that it signs |
| The bench's late starters send a signed release | Fair for a network with a signed release. Without one, such a provider no longer wins on blocks that were shown, which [promise 1](../docs/promises.md#1-balances-are-right) states |
| The babbler's new message shifts two families' seeds | Neither limits nor assertions have changed |

The new tests missed two ways for one liar to undo shown blocks: naming a block 4 s before the deadline, and showing the signatures of a revoked release.

## Counted keys and fresh addresses

A model that wrote none of these changes read each test against release a42652a4. It did not look at the three planted faults whose context changed.

| Check | Verdict |
|---|---|
| `journals_and_backups_open_whole_…` | As strict on every value. **Weaker on availability:** base coin and the items' fields are now compared only after a search, so the test would miss an upgrade that lost a field which the search then mends |
| `a_migration_costs_…` | As strict: it only searches first |
| `an_old_folder_and_the_words_…` | **Weaker on availability, and left so.** The old total came before the copy could know that its far tokens count. The refusal is asserted, and so is the same total afterwards |
| K8's two tests, and the market's test of migration | As strict for the new rule. The same amounts must be found, and must count after a migration. The refusal of `look_further` went with its mechanism |
| `after_a_lap_only_paid_keys_are_free_…` | Stricter. The old test required an unpaid address to be handed out again |
| The restore of two years | Stricter: 10,000 far keys in place of 20, with the same limits |

## Offers' reserves, outspends and cursors

| Check | Verdict |
|---|---|
| The tests of lost cancellations cancel at 20 units a virtual byte | As strict for new offers: the cancellation still takes a coin, and no assertion changed. But no test then lost the coin of an offer with no reserve, which hid that [K4](bugs/K4.md) had widened. `a_locked_wallet_ends_an_offer_with_no_reserve_…` mends that |
| `the_lines_of_a_balance_add_up_…` | Stricter: `waiting` has an exact value |
| K4's test | Stricter: no later deposit, and three variants |
| K15's test | As strict. The taker signs a swap behind a cheap parent, and the maker must not complete it. A taker that is misled by its provider stands in for the hand-built cheat |
| `images.rs` resumes by cursor | Weaker, since the bug was about bare numbers. `a_disk_image_refuses_a_bare_event_number_…` covers those again, within [a limit](bugs/disk-image-repeats-event-numbers.md) |
| `an_offer_that_a_large_transaction_has_spent_…` | As strict on what a trader sees. The test makes the call to the provider itself, so it does not show that a node makes it |
| The page shows `total_fee` | As strict: the page must show a sum that it can't work out |
| The audit's `listed_trades_have_their_terms` | Stricter: one value in place of two |
| The audit resumes by cursor | As strict. `a_final_swap_survives_power_loss_…` still resumes by number |
| The scripts' rig for wire 6 | Only the version and a route's length differ |

## Quotes that pause at a restart

| Check | Verdict |
|---|---|
| The tests of stamps and revisions | Their mechanism has gone. The replacements require that no book lists the quote, also after a withdrawal that no provider heard, which is stricter |
| `Trader::restart` keeps quotes active | As strict: the wallet's tests still trade after a restart. It left the worker's own carrying of that state untested, which `a_failed_save_neither_pauses_…` mends |
| A node with nothing under way stops at once | As strict: a maker has its own exact time |
| The tests of an order that runs out of time | As strict: the same assertions. The old set-up must now trade within 7 s |
| `with_unmined_stake` | Only its set-up has changed |
| The audit accepts `crossed` | Fair for a new code. The audit does not judge whether such a refusal was due |
| Deaf makers hear two calls, and count each request once | As strict: they still miss the signed swap, and the same outcomes are required |
| `limits.rs` previews against a second maker | Nearly as strict. The warning is the same, but is now read from a preview of the other side |
| The two scripts resume after each start | As strict. The put-back folder's quote must stay within its amount even when resumed |
| The page's note on unlocking | Only the wording has changed |

The test of crossing fails if no crossing counts as costly. The test of timed unlocking fails if either clock is ignored.

## One poll, the wallet's view and networks that half work

A model that wrote none of these changes read each test against the one that it replaced.

| Check | Verdict |
|---|---|
| The annexes' tests read `stuck_at` from the table of providers | As strict: the same values at the same times |
| The wallet tests' harness works out each provider's presence | As strict on the wallet, but these tests no longer run the product's 45 s. `rules/downtime.rs` does, to the second for a start, a wake and a stuck provider. After an outage it allows 43 to 63 s |
| `an_old_folder_and_the_words_…` with pruned providers | **Weaker on availability, and left so:** the old total was a guess. It also took any `WrongState` for the refusal, and now requires the cause |
| `most_providers_choose_the_cause_…` | Stricter on the cause, since the liars now agree. **Weaker on the words:** no liar shared the true cause. `neither_the_first_nor_the_last_provider_chooses_the_reason` is back for that |
| The model retries submissions and ignores stale providers' refusals | No limit has changed, and the model now runs the nodes' own code |
| `its_wallets_show_what_they_showed_…` | It replaces nothing. Its fixtures leave out the `paused` texts and two balance lines of `returned-order`, whose mechanism has gone. It still compares both totals with the chain's |
| The test router keeps a PCP nonce for each address | As strict for each mapping, which is what a real router checks |

## The audit since a42652a4

A model that wrote none of these changes read each against the manual.

| Check | Verdict |
|---|---|
| `lonely_nodes_…` allow 29 s, and a restart in place counts only after damage | Stricter |
| `listed_trades_have_their_terms` with a reserve | As strict: it requires the spent output's true value |
| `own_items_are_exact` leaves out what another copy signed first | As strict. The other copy must have given that very txid before the order came here |
| `balance_lines_add_up` bounds `offer_reserves` | The sum is as strict. The reserves are only bounded, so too low a figure passes |
| `payments_are_made_once` counts other copies' replies | **It was weaker, and is mended.** Another copy's `storage` excused a payment, though that code refuses for certain |
| `keys_hold_across_copies` | **It was weaker, and is mended.** It saw only the txids in replies, and so missed a bumped version. It still misses an offer's bumped opening |
| `key_refusals_are_true` | **It was weaker, and is mended.** Any quote's key could be `key_unverifiable`. The node must now have restarted since the preview |
| The `ring` act stops at any refusal after a lap | **It was weaker, and is mended** by `fresh_addresses_run_out_last`, for the code `no_fresh_address` |
| The codes `key_undecided` and `crossed` are accepted | **Weaker than the manual, and left so.** No rule asks whether either is true, or whether a crossing listing was accepted |
| Events resume by cursor, and the player signs each release | **Both broke `--upgrade-from`, and are mended.** The player died on the older build's events, and left the older release unsigned |

The reviewer then changed these rules after they had failed. Each rule has new forgeries, but no second reader has checked them.

| Rule | Change, and its ground |
|---|---|
| `restarts_keep_the_newest_snapshot` | An upgraded node that calls its release `unsigned` is judged a second after it last does, and at most 56 s after its start. [Its ledger is in quarantine](../docs/spec/storage.md#signatures) until then, and must still come back |
| `key_refusals_are_true` | Cancelling a quote counts as [a change to one](../docs/reference/idempotency.md#why-it-holds) |
| `keys_give_the_same_items` | A repeat must name all its first items, and may add those whose txids another copy gave for that key. [The reply is the version that was mined](../docs/reference/idempotency.md#what-a-repeat-gets) |
| `fills_keep_to_the_limit`, `fills_add_up` | The judge died on an unknown leg. Only another copy's swap may have one, or an unknown fee, and the sum must then be unknown too |
| The makers' acts wait until the maker knows the book | On 9b50339b a maker that had run for 7 s was refused its quote with `unsynced`, [as the manual now allows](../docs/spec/market.md#a-price-that-crosses-the-book). Why the book took that long was not traced |

The new rules `restarts_pause_quotes` and `fresh_addresses_await_no_payer` catch a real build too: a42652a4, which made neither promise, breaks both.

## Keys that the chain enforces

| Check | Verdict |
|---|---|
| Eight tests of withheld coins, and two `insufficient_coin` assertions | Their mechanism has gone. They kept an order that a copy had *called placed* from being replaced. Such a key now gets `key_undecided`, which the remaining tests require |
| Tests of a known copy's long wait, and of previews' rounds | Stricter until a declaration, since the key is refused at once. **Weaker after one, and left so:** providers have 5 s, where they had 45 s |
| Two tests that a restored wallet spares a lost order's coin | **Weaker without need, and mended.** `a_restored_wallet_spares_the_coin_of_a_lost_copys_unmined_payment` checks it again, for words too, though not on real nodes |
| `a_copy_does_not_call_an_order_placed_…` | As strict on safety. **Weaker on progress, and left so:** an image that never saw the order's parent refuses the key until a restart |
| `the_repeat_of_an_evicted_order_shuts_that_out` | As strict. It requires that the first version can't be mined, where the old test required a refusal |
| `a_previews_key_holds_across_running_copies_…` | Stricter: both copies sign, and no mempool is shown |
| `an_older_folder_does_not_repeat_an_order_…` | As strict. Release a42652a4 also tagged every swap with the order's key, so the old set-up could not occur |
| `previews_that_name_one_coin_are_each_carried_out_once` | Its mechanism has gone. Its replacement has three coins, and another test requires the refusal with one. The author of that change wrote this row |

## The audit, the lab and other platforms

| Check | Verdict |
|---|---|
| `own_items_are_exact` | As strict for what a copy signed itself. It leaves out only txids that another copy had given before the call |
| `payments_are_made_once` | As strict: a payee still has nothing or one amount |
| Repeats on another copy are judged by `rules/copies.py` | These calls are new. The rule counts only txids that replies name, and does not check the replies' figures, so it missed [a wrong price](bugs/copys-repeat-misstates-price.md) |
| `payments_are_undone` waits for its payer | Set-up only |
| `providers-gone` is an expected failure | **Weaker, as an open bug.** Its limit is unchanged, every other limit still binds, and the wait may not pass 12 s |
| `wake-10` is the headline of `day-*` scenarios | As strict, since only new scenarios have that name |
| `a_network_file_survives_editors` | Stricter: UTF-16 must be read, and another encoding is still refused by name |
| `a_failed_sync_says_whether_the_file_is_there` | Stricter: it fixes the number of syncs |
| `no_port_is_taken_that_would_outlive_a_crash_for_good` | The same assertion, through more of the product |
| The routers' `mapping`, and the page's UTF-16 backup | Stricter. The first only gains steps, and the journey still uploads UTF-8 |
| `main_job.rs` waits 30 minutes for a proof | The test is new and asserts no speed. The wait was lengthened after it ran out, at a load of 100 |
| Tests that are left out under Wine | Nothing ran there before, and they all still run on Linux |

## Keys that stay with their coin, the unheard book and lost races

A model that wrote none of these changes read each against the one that it replaced, at b4697ccb. It ran none of them.

| Check | Verdict |
|---|---|
| `previews_name_different_coins_…` and `a_key_ends_in_every_copy_…`, for `previews_that_name_one_coin_…` | As strict on safety: three keys pay exactly three times, and every kind of copy refuses an ended key. **Weaker on progress, and left so:** the second key on one coin is now refused |
| `other_coins_make_up_for_…` | As strict, with the same 40 rates and an exact amount. As before, only the set-up says that the key names the small coin |
| `a_preview_with_a_key_shows_…` | As strict. A higher rate now causes `changed`, and the count falls to one payment because the set-up makes no other |
| `a_key_does_not_pass_a_payment_…` has a second coin | As strict on the refusal. **Weaker on its bounds:** the other key now names another coin, so the test would pass if the refusal ignored the payee |
| The two tests of `key_rules.rs` | Stricter. Each rule keeps its assertions, and is also judged on whether an ended order revives |
| `fills_add_up` with an unknown fee | As strict: it requires a null price, where it required a sum that included the fee. `fills_keep_to_the_limit` allows such a fee only in another copy's swap, and does not hold that fill to the limit |
| The CSV's `purpose` in `payments.rs` | As strict: the same rows, with one more column |
| The page's "Split" and "Merge", and its width of 320 px | Stricter: it requires two titles where one passed, and the view is narrower |
| `the_example_bot_…` restarts its node | Stricter. It only gains steps |
| `an_unheard_book_stops_a_quote_and_delays_an_offer` | As strict for quotes. **Weaker for offers, as the product now is:** one is made after 15 s without the book. A late book must still stop it. **Weaker without need:** the test no longer tries `--allow-crossing` while the book is unheard |
| `neither_the_first_nor_the_last_…`, and the refusal's cause in `upgrading.rs` | Stricter. Both only add conditions |
| `hosts_that_let_every_test_of_the_line_hang_…` | It replaces nothing. Its limit went from 55 to 65 s after it failed. The round takes 57 s by its author's measure, so the test catches a second stop of 30 s, but not a delay of up to 8 s |
| `a_purchase_that_loses_a_race_or_is_replaced_never_ends` | Stricter: a lost or replaced purchase now counts against the percentiles |
| `a_crowd_of_buyers_…` | **It was weaker at 8e682ac7, and 3caf6b53 mends it.** Four signed swaps could vanish and pass for lost races. It is now stricter than at first: all 40 purchases are counted, each failure needs a rival's swap for its row, and the block must hold as many swaps as won |

## Copies, missed blocks, ancestors and false dissents

A model that wrote none of these changes read each against the one that it replaced, at 48b70eb7.

| Check | Verdict |
|---|---|
| `nothing_is_built_on_a_swap_whose_cancellation_is_lost` | As strict. The assertions are the same, and one of them shows that the cancellation is still lost |
| `a_cancellation_that_no_full_node_would_take_…`, `tokens_that_came_in_pruned_blocks_…` and `an_unheard_book_…` | Stricter. They require the refusal, the line and its wording, and `--allow-crossing` |
| `a_key_does_not_pass_a_payment_…` | Stricter. It again has a key for the same coin and another payee |
| `World::pay` lists a repeated payment once | As strict. The harness mined an invalid block, and would have counted that coin twice |
| `Trader::balance` reads `balance_of_known_keys` | **Was weaker without need,** since few tests could see a needless refusal. It now requires the real balance whenever base coin is current |
| The closures that run during a search, and one line of `crashes.rs` | As strict. They judge base coin at moments when the real balance would refuse |
| `a_search_under_way_…`, `an_old_folder_that_skips_…` and `a_provider_that_stalls_for_ever_…` | **Weaker on progress, as the product now is:** a restore's KST waits for its search, which [one liar can hold](bugs/false-commitment-holds-long-search.md). Stricter on safety, since no copy may give an early total that differs |
| `MissedBlocks` for `Rescanning` | As strict. Both are refusals with one code |
| `random_market.rs` fills in a restore's unknown amounts | **Was weaker without need.** One `BackOut` that was drawn excused every trader. Now only a trader is excused whose tokens other software has sent |
| The audit's `token_balances_need_no_search` | **Weaker, and left so.** It excuses 120 s after any start, although a plain kill now needs none. The record does not say which starts jump to a release. `tokens_wait_for_no_search_after_a_crash` covers the kill |
| Four expected failures that became plain tests | Stricter. The snapshot's test needs its whole seed to pass, and the fork's has two more cases |
| `dissent` and `false-dissent` have the ground `rejected` | As strict for KST, since `false-lack` is tried too. **Kinder for base coin:** only a rejecting liar lapses at once, so `day-dissent` says nothing of one that claims to lack each block |
| `broad` gains false dissenters, and the babbler two messages | As strict. The other seeds keep their scenarios. A kept seed with a babbler plays differently, and may no longer reach the bug that it once found |
| The checker counts three new lies as `false-dissent` | As strict. No older lie gains an excuse |
| Promise 1's sentence on rejections | **Was weaker:** [a miner could frame an honest provider](bugs/miner-frames-honest-objector.md). The rule now needs the provider's own contradiction, and the sentence is gone |
| `a_provider_that_has_long_been_down_…` | The same limit. Its world now has three monitors, and another test requires the old wait without them |
| `walk_through.rs` replaces two more ports | Set-up only, by its author's description. The change was not read |
| `waits` in the rules' `monitors.rs` also ends at `Stuck` | This model's own change, which nobody else has read. The times are the same, and a new test requires the lapse after it |

## Lost races

A model that wrote none of these changes read each against the one that it replaced, in 19eed6a1 and 2e1ac129.

| Check | Verdict |
|---|---|
| The model's `purchase` orders once its wallet would sign | **Kinder, and right.** It asks the product's own `ready_to_sign` at the shown block, and the wait still begins at the step. Purchase times from before and after don't compare. `lab run` still waited for both balances, and now orders as soon as the node accepts that |
| `a_crowd_of_buyers_…` | Stricter. All 40 must buy, and the block must hold 40 swaps |
| The two tests of vetting in `listing.rs` | As strict. They have the same cases and the same heights between questions, and now go through the calls that a node makes |
| `Floor` gives a turn after a verdict | As strict. No assertion changed. It can't show that the node gives that turn |
| `shortlists.rs` accepts the swap once it is signed | As strict up to the signature, before which an order still may not wait. Stricter in that none of the offers that it asks about may be taken |

## Unhelpful providers and overload

A model that wrote none of these changes read each against the one that it replaced.

| Check | Verdict |
|---|---|
| `Provider::hiding` withholds whole blocks and openings | As strict. The liar hides in the two new kinds of answer too, and no assertion changed. `liars_give_away_what_they_hid_…` covers liars that hand them over |
| `a_provider_that_is_a_block_late_is_not_visited` | Stricter: it also requires a current total. The harness plays the relay, so only `relay.rs` and `late-provider-collapse` show that relays spare the provider |
| `greetings_take_two_thirds_…` | As strict on the shares: the range is a quarter as wide, though its ceiling rose by 10 in 2,050. **Weaker on the outcome, and left so:** it counts handshakes that begin, and no longer sees the modest caller welcomed |
| `Rig::call` lets 2 ms pass | As strict on its assertions, which are the same. Those tests no longer have all their callers come at one instant |
| `providers_ration_a_new_block_…` with five seeds | **Was weaker, and the original is back.** After seed 3 failed, the test excused any two of five seeds. The original passes again with seed 3, and nobody has traced why. By the author's count 2 seeds of 12 miss its lower bound although the provider rations, so an unrelated change may fail it again. Its set-up should then keep the timed relays from feeding each other |

## Witnesses, runs, limit orders, makers and the wire's additions

A model that wrote none of these changes read each against the one that it replaced, but for the last row.

| Check | Verdict |
|---|---|
| Two tests moved from `outages.rs` to `splits.rs` | The same, word for word |
| `a_false_commitment_that_most_providers_sign_…` | Stricter. It must pass, in a sixth of the time, and with one more liar |
| `long_and_cut_messages_are_refused` | As strict for the new rule, which allows padding. It adds every truncation of one message |
| `bad_frames_end_the_connection` | As strict. Two bad frames replace the one that is now skipped |
| The babbler's kind `Unknown` | As strict for new seeds. The kept seeds play differently, and may no longer reach the bugs that they found |
| `judge` and `the_next_run_is_fetched_…` accept a run without its glossary | As strict. The parts must still be exactly the first 16 or all 32 |
| The lie `FalseNames` counts as provable | As strict. Its bytes fail the run's check, and no older lie gains an excuse |
| `only_a_node_that_is_far_behind_…`, and the two tests whose depth went from 6 to 2 | Each tests both sides of its new boundary. **The product was weaker,** since [the newest 16 blocks could rest on proofs](bugs/lagging-provider-misses-false-proof.md). A test requires that margin again |
| `a_relay_needs_no_ledger_…` | As strict. It still shows that neither ledger's tip has the names |
| The `runs` family's fork depths are literals | The same scenarios. **They no longer reach the boundary:** runs now settle at a depth of 2, and this step draws no fork of 2 to 5 |
| The model's provers take 22.5 s for 200 | **Kinder,** by its author's measurement of the quick provers. Figures from before and after don't compare |
| `repaired_providers_hold_a_block_back_…` waits one more second | As strict on safety. Without that second, the node shows the same block in one case. In the other it refuses with `AwaitingProviders` for 15 s before it names the conflict |
| `a_new_connection_repeats_a_lost_last_packet_…` | **Weaker, and recorded so.** The first form never passed. Its moment is now an expected failure, and its bound is 30 ms longer. It also requires that the packet was lost |
| `sell --minutes` needs no `--live` | As strict. That line is now valid, and two others must be refused |
| The market's hosts deliver a call to the node that lodged | Set-up only. No assertion changed |
| The audit's rules leave limit orders to `limits.py` | As strict for every older kind of order. **Limit orders get less:** no rule holds them to their preview's fee, or requires that their items survive a restart with the terms of the reply. One rule had the ladder's route wrong, which could only fail a right run, and is mended |
| `order_with_a_pause` pauses after 1 s | As strict. The pause must begin inside the wait for the maker, which is now shorter |
| 64 quotes for 8, in the wallet's test and the audit | As strict. Both try exactly one quote too many |
| `an_order_whose_maker_stalls_…` | Stricter. It must pass, checks the swap's state, and has a case with no other row |
| The audit's `quote_terms` reads ladders | As strict for single quotes. **Loose for ladders:** each quote may spend the whole ladder's budget |
| `liars_who_dispute_true_proofs_…` counts anew after a sleep and a higher proof | Right in its aim, since promise 1 gives a convicted provider its say again then. The limit holds for each stretch, and a new one needs a sleep |
| The same count compares with the ledger's proofs at the wake | This model's own change, which nobody else has read. The count had compared with the highest proof ever taken. In seed 26 a fork undid proofs up to block 59 before the sleep, and the node then rightly heard the liars on the new branch's lower ones |

## Limit orders in the wallet's audit, and the CSV's new columns

A model that wrote none of the first three compared them with fe9a9631.

| Check | Verdict |
|---|---|
| `expected` in the wallet's `trader.rs` leaves out a limit order's own item | As strict. That item has no transaction and legs of 0, and no older item has `order`. Its parts count as before. A wrong fee on it, or a wrong leg once it is confirmed, still breaks the sums |
| The CSV's header and rows in `payments.rs` | As strict. They are still compared whole, and the two new cells must be empty |
| `telling.rs` reads `purpose` as column 12 | As strict. It also compares that column's heading |
| `random_copies.rs` has a second family, with lists of payees | This model's own change. The first family draws the same moves, and keeps every assertion |
| The audit's `cancelled_orders_gain_no_part` and `no_fee_is_paid_for_nothing` | This model's own changes, and both stricter. No lot of a cancelled order may be open unless there was a fork, and a rest excuses a wasted fee only until a history shows its order over. The first still misses a new version of a swap, which only the market's tests check |

## Witnesses' calls, long searches, overload and tests that failed by chance

A model that wrote none of these changes read each against the one that it replaced. The changes for overload only added tests.

| Check | Verdict |
|---|---|
| `a_minority_that_admits_to_lacking_a_block_is_stale` | Stricter. It must pass, has two more cases, looks every second for 120 s, and requires the node to sync afterwards |
| `tokens_still_wait_for_a_slow_honest_provider_…` | As strict on the total. **Weaker on time:** its limit went from 1,000 s to 6,225 s after it failed, because the product became slower. The old limit is back, as the expected failure of [an open bug](bugs/silent-liar-delays-restored-tokens.md) |
| `no_provider_holds_the_tokens_of_a_wallet_with_a_long_search` | Stricter on figures, with the same liars and times. **Weaker on cost:** it required that no whole block be read, and now bounds none. Another test allows 1,200 for 1,100 blocks, with one kind of liar |
| `a_failed_read_of_the_genesis_block_…` | Right in its aim, since a digest needs that block. **It may miss the bug in a given run,** because nothing requires that a digest's read, and not the index's, takes one of the four failures |
| `hits_before_a_lookups_first_block_…` | Stricter. It must pass, verifies each opening, counts them, and refuses one that stops early |
| Three tests that take `.listing` from a verified opening, and three that lose `should_panic` | The first are the same, and the others stricter |
| The day's traffic behind a router | Stricter for datagrams, which have no slack now. **The lower bound was weaker, and is mended:** it rests on the line again, and not only on the node's own count. Both bounds allow 5% for 1% on any TCP that a node with UDP uses |
| The test router's responder | Set-up only. It logs no deletion of a pinhole that is not open, so a test that awaits one still needs a real one |
| Seeds for property tests, the QUIC library and a lossy download | As strict in one run, since no limit or count changed. **Weaker over many runs,** which no longer try new cases. The download missed its bound with 1 seed in about 180, by being too quick |
| `competing_miners_fork_by_themselves_…` | Stricter. Equal sets have equal counts |

## Two journals, addresses and the page

| Check | Verdict |
|---|---|
| The tests of a copy over a replaced journal, in `journal_copies.rs` and `disk_faults.rs`, now use disks with times of birth. A replaced wallet that is put back now opens | As strict on such disks. `journal_put_back.rs` has the others, and had no second reader |
| `watching.js` loses the first reply | Stricter, but it no longer checks a first upload that succeeds |
| Four tests in `addresses.rs` wait for a final payment | As strict. They no longer build a fork of one block |

## Standing noes, the survey and restarts

| Check and what changed | Verdict |
|---|---|
| `splits::providers_that_keep_returning_...`: a4 in place of a2 | Weaker, by the new rule. `providers_that_keep_returning_hold_a_single_block_only_by_a_no` now has the wait of a single block |
| `splits::a_block_that_slips_through_a_long_split_...`: a4 and a5 | As strict about the carried block. Its set-up no longer shows that one block wins in 25 s |
| `splits::splits_that_leave_other_providers_each_time_...`: no longer an expected failure | Stricter |
| `splits::an_absence_from_an_overlapping_round_...`: renamed | As strict |
| `stale_minority::one_provider_is_enough_...`: the rejected block is a minority's | A right change: the old case asserted the bug. The other cases are as strict |
| `outages::hosts_that_refuse_every_dial_...` and `hosts_that_let_every_dial_hang_...`: the opposite result | Weaker in availability, stricter in safety. Its 48 s was fitted after 44 s failed, and covers only a start's round. `a_backer_that_answers_each_roll_call_…` now bounds a block's round |
| `Bench::resume`: keeps the records and the verified block | Closer to a real restart. It clamps the verified block with its own code, so it does not check the node's. Tests that resume no longer cover a folder without `votes.json` |
| `repeats::a_key_does_not_count_as_unused_...`: waits for one mempool | Stricter in safety. The unconditional bound on a key's wait is lost: see one-dissent-stops-bare-keys |
| `keys::a_previews_key_holds_across_running_copies_...`: `rescanning`, then 200 | As strict for a preview's key. The bare key's success may now take repeats |
| `annexes::a_provider_that_is_too_far_behind_...`: the exact height | Stricter |
| `a_restart_replays_a_logged_run_unless_...`: 16 blocks less | As strict: still an exact height |
| `woken` and `a_node_that_fetched_no_glossary_...`: apply the last blocks from the log | As strict: the same assertions, and each block must apply |
| The rules' mock ledger keeps all ancestors | As strict: the check of each block's parent stays |

## Orders

A model that wrote none of these changes read each against release 0.5.0.

| Check | Verdict |
|---|---|
| `a_copy_does_not_call_a_batch_cancelled_…` | Stricter. It expected "has spent the coin" at depth 0, which was the bug. It now tests both sides of finality |
| `a_copy_that_has_seen_two_chains_of_a_list_…` | Stricter: the same moves must give items at once, and no spare one. `a_list_of_release_0_5_0_gives_no_items_…` has the old refusal |
| `two_equal_orders_are_not_both_acknowledged_…` | As strict. The refusal comes at submission, and the count of payments is the same |
| `inputs_with_no_tokens_or_too_few`, the ladders' helper, and a run for each started wallet | As strict: set-up only |
| `a_sellers_copy_of_a_purchase_is_no_version_of_it` | It replaces no released test. Its first form passed without the fix. Only its author has seen the present one fail |
| `an_unheard_book_stops_a_listing_…` and `providers_show_the_book_…` | Stricter on crossing. **Weaker on availability, by design:** the old test required that an offer be made with no book |

## The gate, hearings, standing noes and wire 7

A model that wrote none of these changes read those from df2338f7 to 5bea17f9. It ran nothing.

| Check | Verdict |
|---|---|
| `a_false_commitment_holds_no_search_of_over_1_024_blocks` | **Weaker.** One of its two hiding helpers is now honest |
| `a_helper_that_dawdles_does_not_keep_a_long_search_…` | **Weaker.** It must pass now, but its 1,000 blocks are no long search |
| `tokens_come_right_in_the_end_…` is gone | **Weaker.** It required the right total from whole blocks that only a slow provider gives |
| Four tests in `unhelpful.rs` give a helper a commitment | Stricter on time, though one allows 8 whole blocks for 0. **Weaker in reach:** they no longer try a roster with no commitment |
| `tokens_stay_unknown_…` and `a_metered_line_reads_…` | The first is stricter, with three cases. The second now tries a false commitment in place of a missing one |
| `a_commitment_that_is_missing_stale_odd_…` and `a_liar_that_keeps_regaining_…` | **Weaker on cost** than their first forms, which needed a rule that gave wrong totals. The second is as in 0.5.0, and an expected failure has the first's bound |
| `a_liar_that_never_builds_on_what_it_rejected_…` | **Weaker on time.** The node trails by 2 blocks where it trailed by 1, which is within the promise. Its new cases are stricter |
| `a_node_whose_clock_is_slow_goes_by_…` | **Weaker on availability.** Two fast clocks of three now hold the node, beside an honest provider |
| `one_false_monitor_holds_no_node_and_two_…` | **Weaker on availability.** The honest provider's next block no longer ends the hold |
| `a_frozen_liar_gains_nothing_…` | Stricter on safety, with the opposite result. **Weaker on availability:** the old case is now the expected failure of [an open bug](bugs/true-monitors-hold-honest-rejecters.md) |
| `a_provider_that_is_frozen_on_a_losing_block_…` | An expected failure again, with its bug open. Its other cases are as strict |
| `nor_does_one_that_a_copy_from_the_last_release_has_undone` | Right for its name. **It was weaker, and is mended:** a copy that has lost only its note has an expected failure again |
| `a_running_copy_spares_the_coin_…` | **It was weaker, and is mended.** Its bare key took the oldest coin, so it could pass without the lists. The payment now has no key |
| The scripts of fixed bugs are gone | Each bug's file names a Rust test, which was not compared with the script. **Weaker for two fleets:** the tests named for a change of roster and a deep fork count one node's calls |
| Planted fault 3, `dissent-ignored` | It still blanks the dissents that a statement names. Only a run can show that it is still caught |
| `changing_splits.rs` and the babbler draw new moves | The same assertions on more kinds of case. Their seeds play differently |
| `a_node_that_hears_nobody_…` | As strict for the new rule: as many dials, and the kind of each |
| `providers_ration_a_new_block_…` | **It was weaker, and the original is back.** This reading called it as strict, but its author found that the form with 300 nodes passed without the ration |
| Three tests and the audit resume only by cursor | As strict for the new rule, and a number must be refused |
| `last_release.rs` and `upgrading.rs` allow a payee that was null | As strict: the new value is checked too |
| A link with an amount of 0, and a long label | Both are now valid, and have tests. Other bad inputs took their places |
| `lots_that_a_fork_has_brought_back_…` waits an hour | As strict. The old set-up must now list the rest |
| The descriptors' tests and readers | As strict for the new form |
| `revoke_refuses_a_mistyped_pin_…` passes `--unlisted` | As strict: the refusal must hold despite the flag |
| The journal's tests leave out `wallet-newest`, and the endings' tests read the disk | As strict |
| The model's providers drop packets, and a pause is a stall | Harsher, and as in the product |
| The traffic behind a router, a key's wait of 10 s, and tests that lose `should_panic` | Stricter. That of replayed statements now restarts its provider, as its name says |
| `boot` in claims, the market's and the page's rigs, and the fuzzer's targets | Set-up or additions only |

Four rules of the checker of clients' records changed after they had failed:

| Rule | Verdict |
|---|---|
| M10 allows a limit order 20 swaps | As strict for market orders. **Weaker for limit orders,** as the manual now is |
| M38 excuses a lot that was once `conflicted` | **Weaker than it need be.** It does not require that the order had placed those tokens anew |
| H12 skips an item with no `batch` | As strict: the old rule could only crash there. Its guard is loose, since it takes any wallet with a copy for one that did not sign |
| W17/W28 counts by address and amount | As strict on double payments. It no longer counts another payee's |

## The table of orders, spares and the audit's desk

A model that wrote none of these changes read those after 5bea17f9. It ran no test. No planted fault or scenario file changed.

| Check | Verdict |
|---|---|
| The audit's `refusals_have_codes` passes a 202 with `psbts` | **It was weaker, and is mended.** It excused that reply from any wallet, and now only from a watch-only one |
| The audit's `limits` run agrees to each preview's fees | Stricter on fees. **It was weaker in reach, and is mended:** every second order has no `max_fee` or `fee_rate`, as before |
| The expected failure of [a cut key](bugs/cut-preview-key-pays-twice.md) | Stricter on harm, since it counts payments. **Weaker in reach:** it no longer tries a disk image that has seen the order mined |
| `only_a_dearer_ending_takes_the_place_…` | As strict for the new rule. **Weaker on cost:** a step of 1/256 in place of a half lets one output cause hundreds of writes, where it caused about five |
| `an_order_whose_preview_lacked_its_bare_key_…` | The opposite result, as in 0.5.0. **Weaker on safety:** such an order may leave out the oldest coin. It also no longer tries a preview that has the key |
| The audit's story, and the forgery of event 9 for 8 | As strict: it is still one past the last event. The other rules and forgeries are new |
| `limit_orders/table.rs` | Stricter. Every old cell keeps its assertions, and the same ones cancel. Only the new row of lists skips the limit, and has an exact sum |
| `…_whose_cancellation_has_lost_its_coin` and `after_undone_put_back` | As strict. Each shares its body with a new expected failure |
| `overload.rs` and the market's `Floor` | Set-up only. The old cases play as before |
| Tests of headings, pruned helpers, a provider that is behind, a signer's bare key, a second autostart, and the page's unsure total | Stricter: each gains a case or an assertion. The autostart test now reads only the third call's result, which still needs the second's |

These sentences of the manual were compared with the promises of 0.5.0:

| Sentence | Verdict |
|---|---|
| An order with a bare key ends any preview's key that names the oldest coin | **Weaker on progress,** and now for market orders too. It is [an open bug](bugs/bare-key-ties-up-the-largest-coin.md) |
| A watch-only wallet, or an order whose `agreed` rules it out, leaves out that coin | No weaker than 0.5.0, but a disk image can again [pay such an order twice](bugs/disk-image-pays-bare-key-twice.md) |
| A provider with no index for two minutes lacks the blocks | **Weaker without need.** It is [an open bug](bugs/rebuilding-provider-lets-liars-hide.md) |
| A renewed cancellation has a cap | **Weaker in a spike,** where 0.5.0 paid the usual rate. Some cap is needed, since providers supply that rate and nobody agrees to it |
| Only an order that gives KST names an output that holds KST | Narrower in words only. An order that gives none is not the failed order anew |
| A preview's key places a limit order at most once, and a bare key holds only at its first fee rate | No weaker. The manual of 0.5.0 had other copies refuse the first, and allowed other terms only for a preview's key |
| Two open bugs break the rule on panics and memory | No weaker: 0.5.0 listed both |
| A live rest costs nothing | Restored. [One case](bugs/batched-deposit-cannot-place-limit-order.md) still breaks it |
| Spares, dearer endings, a stop's list, and a backup's later parts | Stronger |

## Bare keys without the oldest coin

A second reader found the last two as strict. The first is weaker, since the cases of market orders and of further coins have no expected failure.

| Test | What changed and why |
|---|---|
| Three tests in `repeats.rs` of the oldest coin | They went into the patch with [the rule](bugs/disk-image-pays-bare-key-twice.md#a-fix-that-was-undone). The two cases of payments joined that bug's expected failure. The rows above on the oldest coin no longer apply |
| `the_rings_and_the_keys_with_coins_come_before_all_others` | It failed from the start, since its key held a coin without being watched. The set-up now marks the key used. The assertions are the same |
| `a_disk_image_pays_nothing_for_the_last_letters_…` | This expected failure relied on that rule to give the repeat another coin. A deposit after the preview now does that. The assertion is the same |

That reader also found these helpers as strict: `play` and `Visit` in `crowds.rs`, `verified_height` in `bench.rs`, `lacked` in `deep_forks.rs`, `least_work` in `monitors.rs`, `Hello` in `provider.rs`, and `report_first_provider_behind`.
It found the audit's `watch.py` **slightly weaker**, which drops a cursorless build's repeated or reordered events.

The old cases of `a_node_whose_clock_is_slow_…` and `one_false_monitor_…` are back as expected failures. The promises on those two, on the index and on a paused virtual machine have the words of 0.5.0 again.

## Pauses, older coin, marked keys and relayed tags

A model that wrote none of these changes read those after 4ad08dd1. It ran no test, and built none of the cures that it names.

| Check | Verdict |
|---|---|
| `only_certain_outages_…` and `a_line_that_keeps_dropping_…` | As strict for drops that a peer can feign. Those that the system reports have no bound now, by design |
| The tests of true and false monitors | Stricter. The monitors now give headers, and one old case is the first row of a table |
| `a_flood_of_quic_callers_…` | **Weaker on speed,** which no test may time. The flood and its bounds are unchanged |
| `a_provider_that_joins_or_returns_…`, `a_long_absence_is_read_whole_…`, `tokens_still_wait_…` and `a_commitment_that_is_missing_stale_odd_…` | **Weaker on time and bytes.** They needed a rule that gave wrong totals. Expected failures have the old bounds |
| The other tests in `unhelpful.rs` | Stricter, or back to their first forms |
| Three tests of an excused provider | Gone with that rule. The provider's say on new blocks still has a test |
| `a_restore_from_pruned_providers_…` | Stricter on safety. **Weaker on availability:** a migration no longer ends the refusal |
| Restores compare whole balances, and K7's test requires the total | Stricter |
| Two tests in `older.rs` use a wallet with no older coin | **Weaker on time.** The old case is the expected failure of [an open bug](bugs/silent-provider-holds-older-coin.md) |
| `two_pieces_of_one_previews_key_…` is replaced | Stricter for new keys. **Weaker for two unmarked pieces,** whose rule refused valid bare keys |
| The expected failures of a cut key, a copy's payment, K4 and a read-only disk | Stricter. Each old case is a plain test, beside a narrower expected failure |
| Those of an outbid order, a restart and a list that 0.5.0 cut short | The opposite result, which 0.5.0's manual or reply describes |
| The random test in `succession.rs` | It dropped late payments after it had failed. **That is mended:** they have an expected failure |
| The tests of endings, of a renewed cancellation and of the table of orders, and the record's rule M38 | As strict or stricter |
| The tests of headings, descriptors, downloads and secrets | As strict or stricter. `KST Market payouts` is now refused for base coin |
| The model's swamped provider ignores TCP callers | **Kinder,** and as the product does on Linux. A hello's larger size is harsher |
| `a_node_whose_only_provider_lies_about_pieces_…` | As strict. The assertions are the same, and only the snapshot can now sync its node |
| The fuzzer seals its votes' file, and asks for a block by its hash | Set-up only. Both still reach their parsers |
| The scripts of fixed bugs are gone | Each has Rust tests. **Weaker for a quick cancellation:** two tests cover the halves of what its script ran from end to end |

It also tried to refute each argument against a fix. A cure that breaks a promise was not counted as a fix, and one that only costs was.

| Argument | Verdict |
|---|---|
| [A frozen loser](bugs/frozen-loser-unsyncs-every-node.md), [a dead provider's no](bugs/dead-providers-no-holds-node.md), [fast blocks](bugs/fast-blocks-unsync-beside-honest-providers.md), [fast clocks](bugs/fast-providers-hold-slow-node.md) and [a dropped provider](bugs/dropped-provider-costs-upgrade-its-ledger.md) | Upheld |
| The edges of the fixes for [true](bugs/true-monitors-hold-honest-rejecters.md) and [false](bugs/false-monitors-hold-node-for-good.md) monitors, [a paused guest](bugs/paused-guest-ignores-providers-clocks.md), [old descriptors](bugs/locked-upgrade-exports-old-descriptors.md), [a half-paid list](bugs/sleep-leaves-list-half-paid.md) and [a note's line break](bugs/note-with-line-break-becomes-payee.md) | Upheld |
| [Equal payments](bugs/equal-payments-both-read-final.md), [a cut key](bugs/cut-preview-key-pays-twice.md), [an undone put-back](bugs/undone-put-back-opens-wrong-wallet.md), [a failed order's key](bugs/failed-orders-key-outlives-it.md), [K14](bugs/K14.md) and [N24](bugs/N24.md) | Upheld |
| [An outbid order](bugs/outbid-order-stops.md), [a restart](bugs/restart-ends-order.md), [keys after pruning](bugs/preview-then-pruning-bars-keys.md) and [a quote after a fork](bugs/quote-reads-cancelled-after-fork.md) are not bugs | Upheld. The last one's three items were never traced |
| [No rule bounds a search's time and bytes](hearings.md#why-no-rule-meets-the-aim) | Upheld for base coin. **Refuted for [KST](bugs/silent-liar-delays-restored-tokens.md):** the release could pin the set of owners that marked transactions have paid |
| [A fourth drop](bugs/fourth-drop-ends-round.md) | **Refuted.** The node can keep its connection to each provider that has answered, and believe a drop that ends them all |
| [K13](bugs/K13.md) | Upheld from a lead of 3. **Refuted below it:** nothing shows that holding back one block breaks a promise |
| [Trailing liars](bugs/trailing-liars-keep-node-synced.md) | Upheld for a first start, and for time off or asleep. **Refuted for a restart, and mended:** it saves its least time |
| [A read-only disk](bugs/read-only-disk-forgets-noes.md) | Upheld for a reboot or a crash before the write. **Refuted otherwise, and mended** by a marker outside the folder |
| [A hidden deposit](bugs/hidden-deposit-total-has-no-caveat.md) | Upheld for long searches. **Refuted for short ones,** where whole blocks cost only load |
| [K7's](bugs/K7.md) new limit is narrower than the old | **Refuted, and mended.** A liar could hide an older spend, and make the total too high |
| [A disk image's bare key](bugs/disk-image-pays-bare-key-twice.md) | Upheld if no provider shows the order. **Refuted for a fork, and mended** |
| [A copy replaces a payment](bugs/copy-replaces-acknowledged-payment.md) | Upheld for three cases. **Refuted for bumps, cancellations and fills,** which could go by lists that are fetched in the background |
| [Addresses of a second lap](bugs/second-lap-restore-repeats-awaited-address.md) | Upheld for a disk image. **Refuted for a known copy,** which could withhold every paid address |
| [A cheap offer's renewed cancellation](bugs/cheap-offer-is-cancelled-anew-below-usual-rate.md) | **Refuted.** Two tests collide, and no two promises |
| A warning fixes [replaced lots' fees](bugs/replaced-lots-cost-more-than-previewed.md) | **Refuted, and mended.** The preview's fee is now the larger sum |
| [N32](bugs/N32.md) | Upheld for a crowd. **Refuted for six takers:** the first swap could split the maker's change |
| [An unheard withdrawal](bugs/unheard-withdrawal-verifies.md) | Upheld beside liars. **Refuted for a node that hears nobody, and mended** |
| [A list's title is free text](bugs/title-cancels-columns-unit.md) | Upheld for unknown words. **Refuted for common currencies, and mended** |
| [Copied secrets](bugs/copied-secrets-stay-open.md) | **Refuted, and mended.** The group loses its access too, and an open token is replaced |

The manual contradicted itself in six places:

| The stronger statement | Verdict |
|---|---|
| No file may panic a node or fill its memory | Neither true nor impossible. [N16](bugs/N16.md) and [K20](bugs/K20.md) are open |
| KST needs only the words and the ledger | Neither. A wallet that has missed blocks waits for its search, and the cure above is not built |
| One liar can't stop a node | True of its blocks. Impossible for base-coin totals, unless every block is read whole |
| A preview's key holds in every copy | True, as at most once. No copy can place or show a quote that another may have withdrawn |
| What `pending` counts | The pages now agree |
| Files are private in any folder | Impossible on a FAT drive, as the manual says |

These sentences of the manual promise less than those of 0.5.0:

| Sentence | Verdict |
|---|---|
| A dead provider's no, or most providers' fast clocks, can hold a node beside an honest provider | Needed, since each turns a wrong answer into a refusal |
| Most of the roster can trail the chain unnoticed from a node's start, and a node can forget a no that it could not save | Newly stated as limits. Their arguments are upheld above |
| No KST is given while every provider has pruned missed blocks, and a silent provider holds a total with older coin | The same, until the cures in their bugs' files are built |
| More put-backs, titles, exports of descriptors and checks of a download are refused, and a restore withholds addresses | The same. Each refusal names its cause |
| A fill that its owner stops does not return to its quote | Needed, or a program that orders it again would sell twice |
| A provider that builds its index gets five minutes, and 20 ms a block, before blocks are read whole | **Weaker by choice.** It spares wallets downloads, and a liar can claim it |
| A renewed cancellation pays at most the offer's price | **Weaker by choice,** and an open bug |

## Rivals, older commitments and the record's clients

The reader judged from the code. It ran only the four scripts in the first row, and saw no new test fail.

| Check | Verdict |
|---|---|
| The scripts for a lone fast provider, a refused swap, a fee spike and a withdrawn release | Each passes unchanged on the fixed program. Tests replace them, three in simulation |
| The script for a token on a full disk | As strict, and its test runs in CI. That blocks two files and fills no disk |
| Seven expected failures are plain tests | As strict or stricter |
| A line that keeps dropping holds a round for a bounded time | The old test required [the bug](bugs/fourth-drop-ends-round.md). The new one has the same bound for feigned drops |
| Two tests of addresses after a restore | Stricter on repeats. **Weaker on free addresses,** as the manual now is |
| Two counts of `unheard_providers` over older blocks, and liars that also withhold those blocks | As strict. The wallet now reads them whole |
| A provider that ignores older blocks holds a total for a minute at most | **Weaker.** It holds only for a few blocks, as its name now says |
| Moving older coin ends the wait for a silent provider | **Removed with that behaviour,** which was [K7](bugs/K7.md) |
| Two tests of a limit order under a revocation also misread a payment | As strict. The amounts would otherwise come back |
| The new expected failure for a deep dissent runs longer, beside a twin for liars | As strict |
| The tests of a lost reply, of `gather`, of the votes' marker, of beacons and of commitments | As strict or stricter |
| The page's restore shows a made-up `not_counted` | As strict for the page. The old hint was no longer true, and `reach.rs` checks that the wallet sends the other |
| The record's W22, W23 and W25 know the issuer's older deposit | As strict. The old rules' chain began at the genesis |
| W17 and W28 count at the history's own block | As strict. They still allow one payment at the end |
| W46 skips a deposit of unknown kind, and W48 a swap that its order lists as another part | As strict for the promises |
| M16 skips a maker for 12 s after a lock | Looser, and needed: a lock takes quotes off the book |
| X9 lets a bare key get `key_unverifiable` | As strict. Both are promised refusals |
| A15 and X5 skip a refused key if its client ordered anew | The old rule could not tell the two payments apart. **Was weaker than it need be.** Only a later order that reached the node counts now |
| The load's last step also cancelled orders that read `pending` or `reorged` | **Was weaker,** since that hid their stuck lots and swaps from W21. It now cancels only those that can trade, and repeats that |

| Argument | Verdict |
|---|---|
| What remains of [a fourth drop](bugs/fourth-drop-ends-round.md), [a lone fast provider](bugs/lone-fast-provider-ages-new-block.md), [a tie](bugs/tie-spends-noes-to-withheld-block.md) and [a spaced heading](bugs/spaced-heading-skips-unit-check.md) | Upheld |
| [K7](bugs/K7.md), [a fee spike](bugs/spike-moves-order-to-dearer-row.md), [a hidden offer](bugs/new-order-crosses-hidden-offer.md), [a returned quote](bugs/returned-quote-crosses-own-bid.md) and [a token on a full disk](bugs/token-replaced-on-full-disk.md) are fixed | Upheld |
| A rest that crosses a paused quote is no bug | Upheld |
| [Offers](bugs/upgrade-drops-saved-offers.md) and [a wallet](bugs/upgrade-cannot-read-restored-wallet.md) that an unreleased build saved need not open | Upheld. None of the four releases writes those records |
| The cures for [fast miners](bugs/fast-miners-hold-fast-node.md), [a deep dissent](bugs/deep-dissent-bars-live-majority.md), [a dropped opening](bugs/evicted-opening-is-never-listed.md) and [K13](bugs/K13.md) did more harm | Upheld for those patches. None shows that no fix is possible |
| The cures for [a hidden deposit](bugs/hidden-deposit-total-has-no-caveat.md) and [a replaced payment](bugs/copy-replaces-acknowledged-payment.md) break other promises | Upheld |
| [A withdrawal](bugs/stale-provider-verifies-withdrawn-release.md) that no answering provider shows can't be known | Upheld. Claims of a later wire can make one stale provider enough, with a warning |
| A temporary folder that can't be listed can keep no [marker](bugs/stranger-takes-votes-marker.md) | **Refuted, and mended** |
| [A dissenter with no proved tip](bugs/catch-up-drops-heard-dissents.md) can't be barred | **Refuted.** The bar now goes by the rival, and could do without a tip |
| Only refusing first-lap restores could close [a second lap](bugs/second-lap-restore-repeats-awaited-address.md) | Upheld, except for a removed label |

These sentences of the manual promise less than those of 0.5.0:

| Sentence | Verdict |
|---|---|
| `release verify` refuses while half of the providers are silent | Needed. It turns a wrong answer into a refusal |
| A wallet that is restored in a later lap refuses nearly every fresh address | The same. A program for 0.5.0 must learn `reclaim` |
| A fee spike, a failed swap or a stopped one can pause a quote | Needed, or the quote would cross a row that is open again |
| In a dispute, a dead provider's no lasts until three blocks have won, and a stranger's fork counts as the dissenters' side | Needed, or a live chain is taken for dead |
| A restore withholds its KST until it has searched | Newly stated, and [an open bug](bugs/silent-liar-delays-restored-tokens.md) |
| One provider can hold every restore's base-coin total for 28 hours before older blocks are read whole | A wait is needed. Its length is **weaker by choice,** to spare downloads |
| Amounts that 0.5.0 saved outlast a revocation unless the ledger contradicts one | As in 0.5.0, but **weaker by choice** than the fix before it. [A wrong figure](bugs/revoked-release-stays-in-history.md) can stay where the manual promises a right or an unknown one |

Reading the fixes showed five faults, which were mended. Two beacons shared a file on macOS. A restart began the wait for older blocks anew. A restored wallet's usual address never changed. A clock that was put right kept its lead. A running provider lost offers when its full node went back.

## Certificates, one poll and the clock

A reader who wrote none of [the new rule](certificates-and-polls.md) or [the clock](clock.md) read every changed test of them, and then tried to refute both.

| Changed check | Verdict |
|---|---|
| Scripted providers no longer give up their votes by default, and 14 tests or helpers set `waives` | As strict. A test that demands a refusal gets the waiver sooner than before. Three tests of laggards no longer time the waiver, which the node now honours at once |
| The tests of splits, firewalls, restarts and recanting | They all still demand the same refusal. But `assert_never_shows` names only a branch's tip, and a note now covers one block, so **they can miss a shown ancestor.** A first try at two of the faults below passed for that reason |
| Four waits grew by 3 s, and `providers-gone` may take 15 s for its first block | As designed. The bound of 15 s is new and is asserted |
| `hosts_that_refuse_every_dial…` waits 4 s longer | Accepted. Its refusal is unchanged, and the poll that follows begins again on a later heartbeat |
| `one_provider_is_enough_once…` waits 10 s longer for a rival | Needed. Only an answer that backs a block is a yes for it, so the rival needs a poll of its own |
| `a_block_that_comes_during_a_round…` starts 20 s into the outage | **Weaker, as designed.** Promise 2 states the 3 s of refusal, and no test bounds them |
| A certified fork passes one dissent, a stranger's deep fork unsyncs a node, and the twentieth is counted from the fork | As designed. The uncertified cases still refuse. A dead majority now loses at about 122 blocks in a test where it held at 190 |
| Assertions about overruling and inquiries are gone | As designed. The second dissent of a provider now holds, which is stricter |
| A fast clock needs its owner, and refusals have the code `clock` | As designed. No refusal became a confirmation, except for blocks that are recent by the accepted time |
| `restarts_give_a_frozen_tip_no_more_time…` allows 60 s more | Accepted. It is the bound of a restarted node whose clock is right |
| Three tests of a lone fast provider became expected failures | **Weaker by choice.** [The bug](bugs/lone-fast-provider-ages-new-block.md) stays open. `…still_shows_a_pause` no longer tests the pause, since its node is unsynced before the pause |
| Over UDP, five waits gain the 1 or 2 s before a dial | Needed, since only a dial can be refused or bring headers. A provider that answers at once and takes 7.9 s to dial still has its say |

| Departure from the design | Verdict |
|---|---|
| A block wins with no poll if its heard backers beat every other provider | Upheld. Unless honest providers are barred, that takes liars on most of the roster |
| A no must have signed during the poll, or have a note | Upheld. One that was heard beside the block has a note already |
| A poll does not wait for the lead, and a new backer needs no pause | Upheld. The lead is judged afresh in each verdict |
| The bar's count is dropped whole, and a lost record is presumed for longer | Upheld. Both can only make a node refuse for longer |

| Argument that no fix exists | Verdict |
|---|---|
| [K13](bugs/K13.md), [a read-only disk](bugs/read-only-disk-forgets-noes.md) and [a fourth drop](bugs/fourth-drop-ends-round.md) | Upheld. Each expected failure is now a test of the limit |
| [A dead provider's no](bugs/dead-providers-no-holds-node.md) | Upheld for a proved tip. **Refuted for [an unproven one](bugs/unproven-tip-never-expires.md),** which stops a node for good where 0.6.0 recovered |
| [A lone fast provider](bugs/lone-fast-provider-ages-new-block.md) | Upheld at a start. **Refuted once the node has heard other clocks** |

The reader found these faults with the rule bench. Release 0.6.0 passes the tests of the first, third, fourth and fifth, and no release had any of them.

| Fault | Outcome |
|---|---|
| A restart dropped the tip of a dissenter whose next tip was unproven, so an invalid block passed at a lead of 1 | Mended. This and the next four have tests in `notes.rs` |
| The same happened with 0.6.0's `votes.json`, as a real upgrade showed | Mended |
| The node's own outage of 108 blocks barred 13 honest providers, and one liar then carried an invalid block against them | Mended |
| Twelve honest noes that came one at a time were each erased, so two backers kept their block | Mended |
| Liars that followed each known tip with a made-up one were barred, and still stopped the node for good | Mended |
| Providers that had answered by datagram lost their say to a split before their headers came | [Mended](bugs/split-hides-answered-tips.md), but for [a tip on which all answers agree](bugs/split-hides-agreed-tip.md) |
| [One slow liar kept a clock's offset](bugs/slow-liar-keeps-clock-offset.md) | Mended |
| `kestrel clock accept` claimed success although one provider's fast clock left the node unsynced | Mended. Only a run by hand tests it |

The reader also found promise 3's limits narrower than the rule. They left out a dissenter with no brake, a certified block under a longer branch of headers, a win with no poll, and a tip whose header can't be had.

Nothing else was found by these means:

- In 1,500 drawn histories of splits, restarts, boots and new rosters, no node showed an invalid block that 0.6.0 refused, over either transport.
- In over 120 drawn runs of 260 blocks on each transport, liars left the node synced for at least 32 of the last 40. They trailed, dissented, restarted, refused calls and fell silent, and could prove their tips.
- With real processes and 10 to 20 nodes, every promise held in `liars`, `invalid-branch`, `long-invalid-branch` and five variants with splits, power loss, few survivors and barred or stale majorities. Each ran before and after datagrams came, and before the cures above.
- No test in `rivals.rs`, `noes.rs`, `polls.rs` or `outages.rs` showed an invalid ancestor of the tip that it names.

## The wallet's changes since 0.6.0

A model that wrote none of them read each changed check against a72569ad. It also used the wallet as a shop, a bot and a trader beside `litecoind`, and opened what each of the five releases had stored.

These checks were weaker without need, and are restored:

| Check | What it let through | Now |
|---|---|---|
| `Trader::audit`, which most of the wallet's tests call | Any wallet could give a claim for a proved amount | Only a restored one can. One test, of a folder that skips blocks, takes the amounts from the original |
| `assert_shows` in upgrading.rs | An upgrade could turn every amount into a claim | The same rule |
| The tests of revocations | They compared only the figures. In all of their cases, every amount but zero has become a claim | A new test requires proved amounts for a wallet that has only paid and been paid |
| The audit's `wallet_tokens_are_right` | A wallet could count KST outside its rings | After an upgrade, the total must be the rings' alone. Only the audit's own tests have run this. The split of base coin is still unchecked |
| A payment's events in forks.rs | Any number of equal events | Exactly two |
| A veteran's gaps in restoring.rs | Any second sentence | The one about claims |

The others stand:

| Change | Verdict |
|---|---|
| The tests of reused addresses are deleted, and no repeat is allowed, also in the audit | Stricter. But the random test's shop also counts its usual addresses, which hid [a bug](bugs/resumed-copy-gives-usual-address-to-payer.md) |
| `agreed` in reach.rs, `token_balances_need_no_search`, and a provider's save in absence.rs | Stricter |
| The tests of growing reach are deleted, and old totals are compared with the total plus `uncounted` | As decided: a fixed set of keys counts |
| unhelpful.rs and pruned.rs watch hidden base coin in place of far KST | As strict, with the same providers and times. Beside the liar that regains a block, the total may end unknown, and is never wrong |
| older.rs; the CSV's order and columns; the payee in last_release.rs; the wallet test for a held history | As strict |
| `Trader::facts`, crashes.rs, random.rs, the lab's books and `only_spent_remainders_stay_unknown` take a claim | As decided. They compare the same figures, and a false claim fails them |
| Untagged bumps read `conflicted`, with `payee_paid_by` | As decided. The new tests also audit the wallet, and have a tagged and an unequal rival |
| The tests of the survey and of cut keys are deleted | As decided. Their harm is tested for an undeclared wallet. The 31 bug files that now name those tests keep no test of their own trigger, which is gone |
| The second of two copies' payments is refused | As decided. It waits until the first is mined, which can take more than a block |
| Test traders declare `only-copy`, and three tests send straight to the miner | Needed. Few tests now place orders in a wallet as it is made |
| A submission names the wallet's own rivals by txid | Needed. Naming coins would let a refused payment's bump evict its rival |
| `--allow-far-price` in the tests of crossing, and `reconcile` for `cancel_unattended` | As strict |
| The pinned offer's case compares with the full node's sum | Stricter. The old text was only the child's fee |

| Promise | Verdict |
|---|---|
| A wallet's KST needs no search; no restore believes a void transfer | Stronger. Amounts that 0.6.0 saved anew after a revocation are still believed, which the page does not say |
| No payment outside the rings counts | As decided |
| Only a wallet that was falsely declared the only copy pays a bare key twice | Stronger by default. For such a wallet it is weaker, as decided, since no mempool is asked |
| A restore gives many amounts as claims, and so does a revocation | As decided, but **more than is needed.** One swap turns all earlier amounts into claims. A valid payment from the wallet's own inputs alone has moved exactly what it names for others, and that could be proved too |
| A deposit can have two events with one state | Holds. The manual of 0.6.0 already said to credit each outpoint once. Beside `litecoind`, both deposits of one block had two |

These are the arguments that a bug is a limit. Each bug's file has the reasons.

| Argument | Verdict |
|---|---|
| [A disk image or a new watch-only wallet](bugs/first-lap-restore-repeats-invoice.md) can repeat a fresh address | Upheld. For the watch-only wallet it is a choice, since it could ask every owner for an index |
| [A restore shows key 0](bugs/usual-address-is-an-invoices.md), which may be a payer's | Upheld for 0.6.0's invoices and the 500th address. **Refuted, and mended,** for [a high index](bugs/high-index-gives-key-0-to-payer.md) |
| [A false declaration](bugs/disk-image-pays-bare-key-twice.md), [a piece of a key](bugs/cut-preview-key-pays-twice.md), and [a race or a faulty provider](bugs/copy-replaces-acknowledged-payment.md) | Upheld |
| A lost copy's unmined order holds its coins | Upheld as the price of that refusal. Repeating its key helps only at a provider that has not restarted, and an order with no key has no remedy |
| [A cheap offer's renewed cancellation](bugs/cheap-offer-is-cancelled-anew-below-usual-rate.md) | Upheld, although the seller can lose the tokens' worth, and not just the price |
| [A batched deposit](bugs/batched-deposit-cannot-place-limit-order.md), [N32](bugs/N32.md) and [a dropped opening](bugs/evicted-opening-is-never-listed.md) | Upheld |

## The fleet's scenario, the audit's player and two fixes to the dialler

A model that wrote none of them read each change, and ran nothing.

| Check | Verdict |
|---|---|
| `home-fleet`'s limit for a wake rose from 3 to 5 s | Looser, for another event: the whole fleet now wakes within a minute, where a twentieth did in 100 s. The target for that event is 5 s, but the file no longer holds an ordinary wake to 3 s |
| `home-fleet`'s other changes | **Weaker in coverage, and left so:** installs no longer start beside the provider that omits, and purchases no longer overlap wakes. Its other limits stand, and four are new |
| The audit's `prices.py` | As strict |
| The audit's restores name no height, and its owners declare `only-copy` | Needed. The refusal of a bare key is still judged |
| A dead provider's dials and probes | Stricter on its return, and allows more dials by need. **It had lost the probes' lower bound, which is back** |
| The question before a trade dials when no socket is left | Stricter test, and no wrong answer found. It may delay a poll, which is [a lead](leads.md#since-060) |

## The search by tables

A model that wrote none of it read the rules and most of the changed tests, and attacked the rules with lying providers in memory. [The design](search-by-tables.md) has the reasons for the changes.

| Check | Verdict |
|---|---|
| The wallet's tests of totals, forks, laggards, pruned providers and lookups | As strict. Their liars now sign and open a false index |
| The tests that a provider keeps its say run without monitors, and those that a wait ends run with them | **Weaker.** No test had both a building honest provider and monitors, which hid two wrong totals. Both now have an expected failure |
| The harness's monitors | **Stronger than real ones.** They knew every false root, and saw what the wallet saw. Two stalls hid behind that |
| A dead provider misses 20 blocks and not 1, the model's wakes miss 17, and three tests use a metered line | Needed, since a short gap is now read whole. The limits stand, and short gaps have their own tests |
| The tests of hearings, stand-ins, addenda and long whole-block searches are deleted | Their mechanisms are gone. Where they showed a right total beside a silent honest provider, the total now waits, or is wrong once monitors report it |
| A padding provider may take 27 MB | **Weaker,** and it misses the aim of 2 MB for a liar. One honest provider's restore needs under 10 MB |
| A night gets 7 round trips for 4, and forgeries may cost 1 s | Looser by need. Neither bounds a figure |
| A swarm that fails in a surge | Split. The wallet's test shows only that the total waits, and the relays' tests show the turn to providers |
| A node keeps a provider's last few roots, and not one annex for each block | As strict for relays. It gave liars two attacks on monitors, below |
| Liars that pretend to a tip sign their newest root | A kinder workload under the same limit. A dissenter that also withholds its root costs 1.67 s against that 1.2 s |
| A relay's cost of exactly 16 filters, and the full disk's range of first blocks | Looser. Each still checks every root or total |
| A pin's stand-in counts in `unheard_providers` | Changed by this reader. The tests had asserted 0 |

| Attack | Outcome |
|---|---|
| The honest providers are building their indexes | **A wrong total, which 0.6.0 did not give.** No monitor errs, so promise 1 has narrowed. [Two](bugs/rebuilding-provider-lets-liars-hide.md) [bugs](bugs/liar-revives-older-coin.md) are open again |
| Every signer pins a false root | A wrong total, which 0.6.0 did not give. It is the decided price of the pin, and is now called unsure and stated in promise 1 |
| A provider that monitors have reported is a few seconds late with one new block | A wrong total. Mended: the wallet reads a short gap, unless it lies below that provider's root |
| Liars sign a stuck honest provider's root too, and sit on its questions | A wrong total. Mended: it is asked at once |
| Liars sign ever new false roots | Monitors called an honest provider that answered in 250 ms unproved, and spent ten times real time on comparing. Both are mended |
| One liar signs true tables under a false node | It held every restore. Mended: others are asked for the table |
| One liar shows monitors another index | It holds every long search. Mended for withheld peaks and nodes, and [otherwise open](bugs/liar-shows-monitors-another-index.md) |
| Drawn pins, outages, pruning and reports that excuse the honest provider | Every wrong total was called unsure. That is now a test, which fails if skipped blocks are not counted |
| Saved links across rescans, forks and new coins; a conviction of an honest root; hits that liars prove in part; positions that 0.6.0 saved | Nothing found, by reading alone |
| A relay learns a wallet's coins | Only the block of a hit, when every provider has failed to prove it. By reading alone |

| Closed bug | Verdict |
|---|---|
| pruned-helper-cannot-open-commitment, index-rebuild-sends-wallets-for-blocks and rescan-beside-rebuild-reads-whole-past | Closed, and they need no monitors |
| returning-provider-holds-coin-total, lapsing-provider-holds-coin-total and silent-provider-holds-older-coin | Closed only by that narrowing, which their own files list as a cure that had failed |
| false-commitment-holds-long-search | Closed for a liar that shows everyone the same root. One that does not can now hold a night too |
| silent-provider-costs-whole-blocks | Closed for blocks. Its two other costs are bounded, but nothing shows that they can't be less |
| very-deep-fork-swamps-providers | Closed in the wallet's test. No fleet has been run |

## Unproven tips, clocks, orders and the maintainer's keys

A model that wrote none of them read these changes, and tried to refute each with a test. Real nodes then played `invalid-branch`, `liars` and `conflict`, 30 to a run, and every promise held. Those runs came before the mends below.

| Claim about the vote | Verdict |
|---|---|
| No split ends an [unproven no](unproven-tips.md) | **Refuted, and mended.** One relayed heartbeat ended it. A split that cuts the call for headers and then lets a datagram through still does, which promise 3 states |
| Only 100 new blocks spend that no | **Refuted, and reworded.** Postdated blocks that were mined before did so in 20 s. A split a second earlier needs only 3 blocks, so liars gain nothing |
| [Every silent no expires](bugs/unproven-tip-never-expires.md) | **Refuted, and mended,** for a stale tip that a restart loses. About 200 mixes of tips, dissents and restarts then all expired |
| The search's claim was loosened for that mend | **Refuted, and restored.** The search was right: two restarts made a proved, live side dead, and an invalid block was shown |
| The wait for a certificate may count towards a poll's 10 s | **Refuted, and undone.** A block that came late in that wait got 7 s, and a provider that answered in 8 s lost its say |
| [Slow dials](bugs/slow-dials-cannot-outvote-a-no.md) are a limit | **Refuted, and open.** The node shows the block in both worlds after 2 minutes. The test had stopped at 40 s |
| [A split hides the honest chain's work](bugs/split-hides-agreed-tip.md#what-remains) | Upheld. The window of 1 to 2 s is the price of datagrams, where 0.6.0 had one round trip |
| [A lone fast clock](bugs/lone-fast-provider-ages-new-block.md) and [most clocks fast](bugs/fast-providers-hold-slow-node.md) | Upheld, although 0.6.0 did better in the first one's ordinary world. One right clock beside two fast ones is not enough, and the pages now say so |
| [A note that was never saved](bugs/read-only-disk-forgets-noes.md) | Upheld for a crash and a reboot. **Refuted, and mended,** for a node whose very first record could not be written |
| The vote's other changed tests | As strict, apart from the expiry of an unproven side, which promise 3 states |

| Other check | Verdict |
|---|---|
| The ration of a new block is judged by three swarms | As strict. Without the ration, all three waits were under 6 s and the test failed |
| The scaled crowd grew from 500 to 600 after its test failed | Upheld, by reading. It tests that the lab's lines overflow, and its assertions are the same |
| A swap is rechecked with every provider in turn | **Refuted, and mended.** Seven swaps each got the same two providers for good |
| An order keeps to its preview's bound, and passes over lots that would leave it short | Upheld, by reading. Tests with a tolerance of 0 keep the old bound |
| Busy providers get a transaction later, and notes hide taken offers | Weaker in timing, as their pages say. The allowance had lost its only test, which is back |
| The wallet's tests of a refused child, a restore's addresses and cancellations | As strict, by reading |
| `home-fleet` | Installs start beside the provider that omits again, and purchases overlap wakes |
| [The maintainer's keys](root-keys.md#wrong-guesses) | A theft of both daily keys was undone beside `litecoind`, and a network of 0.6.0 was upgraded. Four slips of the hand were mended, and six checks gained tests |

## Late changes

A model read these in a few minutes, and ran nothing.

| Change | Verdict |
|---|---|
| A preview's grace of 250 ms needs a lying majority to hide a far price | **Refuted.** One liar could sit on the proofs. The grace now waits for them, with no test. The rest is [a lead](leads.md#since-060) |
| Monitors excuse builders only beside a lying majority | **Refuted,** as [the bug](bugs/rebuilding-provider-lets-liars-hide.md) now says |
| Each bisection is timed by itself | Weaker in time, and sound |
| The early poll, and the tests of the pin and of unsure totals | As strict |
| The lab's rosters have a poll window | It eases the workload, so those gains are the setting's |

## The monitors' root

A model that wrote none of it read these, and ran the wallet's tests with monitors that are behind or on a dead fork.

| Change | Verdict |
|---|---|
| `a_provider_that_joins_or_returns_has_no_long_past_read_whole` has monitors after 55 s | **Weaker,** and it hid that [a bug had come back](bugs/newcomer-has-the-chain-read-whole.md). An expected failure has the old check for a provider that joins. For one that returns, it contradicts [another bug's test](bugs/returning-provider-holds-coin-total.md) |
| Three tests have no monitors for their first 40 or 44 s | Their bounds are the same, but the monitors' root now ends each, so none tries the word *unproved*. `monitors_whose_root_is_of_no_use_…` has that check again |
| Two tests' liars lie only above the blocks of the set-up | As strict. The block under test is still hidden |
| `the_blocks_above_the_pin_…` has a swarm that gives no block | As strict. A block that is read needs nobody's word |
| `outlasts`, and `one_honest_provider_is_enough_…` with the real searcher | Stricter |
| The harness's relay takes a block from any provider | As the real one does. It spares no check of a total |
| `monitors_convict_a_false_root_…` times the verdict and not the total | As strict about monitors. The total may rightly come sooner |
| Three tests went with *lacking* and the hand-over | Sound. `monitored.rs` has their harms |
| A restore beside a provider that is stuck two eras behind asserts that provider's height | Sound. Every total is still checked |
| `a_root_is_the_monitors_only_if_…` lets a monitor that is one block behind void the root, and waits 3 s where one does not answer | Changed by this reader with [its fix](bugs/two-monitors-outvote-the-third.md), and read by nobody else. It is stricter about what counts, and slower |
| The outside script of an unsure total tells no lie | **Weaker,** since nothing is hidden in it. `every_wrong_total_is_called_unsure_…` has the lie |

## Turns, echoes, standby relays and the desk

Three models that wrote none of these read them.

| Change | Verdict |
|---|---|
| Echoes in place of dial times | Upheld in 10,000 fresh drawn splits. **Refuted** behind [a proxy that buffers](bugs/buffered-echoes-count-together.md) |
| Promise 2's rows on a lone provider's restart, and on one more visit without UDP | Upheld, by reading. The first states what was already so. The second is slower, and safer |
| Turns beside 13 providers that withhold | **Refuted** and fixed: 545 s at worst became 97 s |
| A later dial after a lost probe | **Refuted** and taken back, [for a busy provider too](bugs/lost-probe-keeps-node-stale.md) |
| A busy provider's test expects the dial after 3 s, and the bench lets nothing overtake a `Welcome` | Sound, by reading. The old 8 s was the bug, and no connection reorders its messages |
| A starved node waits 4 s for a tip's header | **Refuted** by promise 3's 2 s, and taken back |
| The scaled fleet no longer scales members | True to a provider's line, and **not as strict:** up to a third of its nodes are members, and its backlog is four times the real one |
| Relays on standby vouch for the book | **Refuted** and [fixed](bugs/standbys-echo-lying-carrier.md). The fix's author changed the reader's test, which is as strict on wrong answers and easier on progress. Its last part has no test |
| Keep-alives after 22 s | Upheld by reading, for routers that remember for 30 s |
| `cancel-all` signs while unsynced, and a new price makes no event | Upheld. A follower of events no longer sees another program's re-pricing |
| The test of compaction after that | **Was weaker,** and has a round in which events are lost again |
| The test of a stream that is far behind makes 750 events by posting quotes, for 500 by re-pricing | The same assertions. Read by nobody else |
| The page's test counts an `aria-disabled` button as disabled | Read by nobody else |

## A provider that stops just before a deep fork

`everyone_follows_though_one_provider_started_from_the_release_and_is_stuck` failed 3 of 48 runs side by side, and 3 of 24 with the program of `ea6ccd31`. In each, the node that waited had saved a note that the stopped provider lacked the new branch, and the other node had none.
The test forked within about 100 ms of stopping that provider, so its last statement could arrive after the fork's headers. One no then stood against one backer, which is [a stated limit](bugs/dead-providers-no-holds-node.md) of promise 2.

The test now forks once that provider's last word is too old to count, and asserts what it did before. A second reader agreed that it was wrong, and missed a provider that still counts as heard when the fork comes. `a_provider_that_hangs_just_before_a_deep_fork_…` now plays that, with its last word on each side of the headers.

## The wallet's fresh cases

| Change | Verdict |
|---|---|
| `a_reader_that_keeps_each_last_row_…` takes a deposit's true tokens from the entries that its block made, and not from those that were left at its end | The check was wrong, in about one fresh case of 250. A fork had put a deposit and its sweep into one block, and it expected 0 tokens where the feed rightly gave 1. Read by nobody else |
| The crediting program's test repeats a run that gives no totals | The program now refuses while they could lack deposits. Every total is checked as before. Read by nobody else |

## The checks that 0.7.0 had weakened

A second model read each change below.

| Check | Change | Verdict |
|---|---|---|
| `assert_never_shows` | It covers the whole branch. Stale blocks and single blocks have helpers of their own | Stricter |
| The jam's expected failure | Every promise and the wait are asserted before it | Stricter |
| `home-fleet` | The false ledger hashes last through the arrivals, and six blocks come in a burst. It has not been run since | Stricter |
| `deep_reorganisation` | The sleep of 20 s is gone | Stricter |
| The audit's act with proofs | A tester's patch mined a block after any wait of 8 s, and tripled the prover's time | Weaker, since it hides a node that is stuck until the next block. It was taken out again, so that act can still fail to reach its end |

The page's tests now fail on a lapse that no start, restore, block or measured stall explains. A node that was paused unannounced was caught twice, with the excuse for stalls turned off. On a busy machine that excuse covers most lapses.

## The checks that changed with the last sure block, the final height and the one path of orders

Models that wrote none of these changes read them. Each change follows from its fix. These were weaker than they need be. The audit's two have [since been tightened](#the-audits-rules-tightened):

| Check | What it no longer holds |
|---|---|
| `figures::pass` | `spendable` is held only to the wallet's own `found`, when that is newer than the total |
| The audit's `exports_add_up` | A cut export's sums. No rule holds `found` to the truth |
| The audit's `credited_deposits_are_buried` | The depth of a `final` row after a shorter, heavier fork |
| `a_sale_whose_amount_is_only_claimed_...` | It shows that there is no gap only by the absence of some words |
| `one_slow_honest_provider_among_thirteen_quick_liars_...` | The history and the older total, for three kinds of liar |
| `so_may_that_of_a_ladder...` | That the last row's repeat gives the same item |
| `lose_cancellation_without_reserve` | Which refusal its set-up gets |

## The checks that changed with the monitors' roots and the downlink's budget

A model that wrote none of these changes read `70e2a9fb..416e955d`. It ran nothing.

| Check or promise | Verdict |
|---|---|
| The expected failures of hidden-deposit-total-has-no-caveat, disputes-rush-at-each-block and hard-links-back-in-their-own-folder | Stricter: the same assertions must now hold |
| `figures::random`, and the two set-ups in `figures::liars` that asserted a wrong total | Stricter. Only a pin excuses a wrong total |
| The wallet's tests that were given monitors, or moved to a real searcher | As strict for the new promise, with the same times. The harness brings the monitors' root with no delay |
| `a_provider_that_is_far_behind_…` and `a_frozen_provider_beside_pruned_ones_…` | The behaviour has changed: no total at the tip is sound there. They require the right `found`, and the right total for the frozen provider's block |
| `a_pruned_provider_is_asked_for_the_spend_of_a_late_find_…` | **Weaker than it need be.** Any total for an older block passes |
| `a_pruned_provider_is_asked_for_the_spend_of_an_old_coin_…` | **Weaker than it need be.** Its set-up checks the block of `found`, and not the amount |
| `a_restart_forgets_no_amount_although_one_provider_is_away` | **Weaker than it need be.** The deposit and the sure block now share one save, so it does not show that a block's becoming sure is written |
| Four tests of history in `shares.rs` | **Weaker than they need be.** They count bundles that were begun, and no longer those that were sent whole |
| `only_an_order_during_a_catch_up_…`, at 1,000 blocks in place of 10 | **Weaker than it need be.** Nothing shows that a brief catch-up with no order calls no provider |
| Every scenario with traders and no `[homes]` now has three monitors | **Weaker than it need be.** Monitors also shorten the waits of promises 1 to 3, and no scenario can do without them. Only one in which a provider gives no root needs them |
| `editions_that_are_never_completed_…`, with 10 ms for each part | As strict. It still requires over 60 parts, and the same bound on memory |
| The turn to TCP, the moved test of long messages, headers in the bench's datagrams, the `cut` row, the fuzz targets and the planted fault | As strict. The babbler has five more kinds, so its seeds give other draws |
| Eleven scripts that were run by hand | Tests in CI replace them. Those of slow lines use the model or a bench, and no real line. What remains of migration-bars-restored-exports has no expected failure |
| Promise 1: a total is right if one provider is honest | No way round it was found for a fixed roster, true monitors and a true pin. A provider that joins takes no sure block back while it is away. "Proved to lie" includes blame, which a forfeited dispute can bring if the proof system is broken |
| Monitors: a third's other root voids that of two | **Says too much.** It must come first, and through relays that may withhold it. Two that sign a root for a block 3 above the tip make the third look behind. A sure block is not taken back |
| The search: a restart does not take the sure block back | **Says too much.** It is written with the next change, at a stop, or every 50 blocks, so a crash can |
| Lines that promise less | Two false monitors and one liar can make a total wrong while the others are away, where it took most of the roster. A total that rests on a pin or on monitors is no longer called unsure. While a provider is away, totals need two monitors, and one can stop them. A throttle on UDP's uplink goes unnoticed, a question shows how far behind a node is, and an expelled relay is dialled again after ten minutes |

The six checks that were weaker than they need be have been restored, and pass. None found a fault in the product.

| Check | Now |
|---|---|
| `…_the_spend_of_a_late_find_…` | Every total on the way must be right for its own block |
| `…_the_spend_of_an_old_coin_…` | Its set-up checks the amount too |
| `a_restart_forgets_no_amount_…` | The deposit is saved while the history is incomplete, so the last save holds the sure block alone |
| The tests of history in `shares.rs` | They count whole bundles. Beside a crowd, four are whole in two seconds and a fifth is begun. It was five while a bundle left in one piece and was paid for afterwards. The test asserts both counts |
| A brief catch-up | With no order it dials and asks no provider |
| The scenarios | Only `market` has monitors, by `monitors` in its `[providers]`. With 12 real nodes and no monitors it fails, since its traders never get a total beside the silent provider. The other six pass without them: `all-lie` and `market-outage` with 12 nodes, `crashes` with 20, and the rest at their own size |

What remains of migration-bars-restored-exports is now an open bug with an expected failure.

## The wordings that promise less than 0.7.0

A model that wrote none of them tried to refute each from the code. It ran nothing.

| Wording | What was tried | Verdict |
|---|---|---|
| Totals stand still while a provider is away, unless two monitors vouch | A lapse beside most of the roster lets them hide a deposit from the only honest provider. A table can't be checked without its block. `make_sure` does take whole blocks, so reading every one would keep the old promise | **Upheld as a choice.** The old promise can be kept with no wrong answer only at 430 MB a day for each wallet, which one dead provider would cause. 0.7.0's figure lives on as `found` |
| One monitor's veto stops totals | Outvoting it gives a wrong total if it is the only honest one | Upheld |
| A provider that joins takes totals back | The old roster may have had no honest provider, and promise 1 speaks of the present one | Upheld |
| `final` needs six certified blocks | Six uncertified blocks may be an invalid branch, even with no dissent ([K13](bugs/K13.md)). A certificate for the item's block alone leaves those six unchecked. Monitors with full nodes could vouch, but have no vote | Upheld. Promise 5 still keeps a swap by depth alone |
| The third monitor's veto can be withheld only if most of the roster sign the false root | Two false roots above the tip, or far below it, don't void the veto in `Inquiry::agreed_root`. A third monitor that is over 2 blocks behind, or takes over 3 s to answer, has none | **It said too much,** and now names those cases |
| The same, as a loss against 0.7.0 | Drop `relayed_root`, so that a root needs all three signatures or a direct question | **Refuted as a necessity.** That keeps the veto with no wrong answer. While a provider and a monitor are both down, every wallet in use would then ask at each block, and wait 8 to 12 s. The gain is small: 0.7.0's total was wrong in that world too, after 45 s, though called unsure |
| A total that rests on the pin or on monitors is no longer called unsure | `unheard_providers` still counts the provider | Upheld. The figure is the same |
| Dead providers hold a node for "about" 110 blocks, in place of "up to" | [The bug](bugs/dead-providers-hold-node-for-400-blocks.md) has the attempts | Upheld. 0.7.0 behaves the same, and its words were wrong |

[K4](bugs/K4.md), [N14](bugs/N14.md) and [migration-bars-restored-exports](bugs/migration-bars-restored-exports.md) have their verdicts too.

That reader then changed these wordings to match the code, and [another has read them](#the-six-narrowed-wordings). None follows a change of behaviour:

- A certified block is valid unless most of the roster lie or lack a consensus rule.
- One liar's no beside a single honest provider is a tie, and a side with its own fork holds a node for 20 times that fork's length.
- Promise 3 lists the proxy that holds bytes back, and a cancellation can lose to a pin or to fees above the offer's price.

## The changed tests that had no second reader

The same model read each against 73fd7b9c.

| Check | Verdict |
|---|---|
| The audit's `certificates.py` | Stricter. It covers histories too |
| `history.py` | As strict for the new meaning of `final`. Swaps must still stay by depth. A wallet that names too low a certified block, and so delays `final`, is caught only at the end |
| `feed.py`: `deposit_rows_are_true`, and recoveries | Stricter. A `final` row needs its tokens unless they are spent, and a recovery must have no row |
| `feed.py`: `credited_deposits_are_buried` | **Weaker,** and now tightened. It also became stricter: no row may lie above the feed's block |
| `money.py` | **Weaker,** and now tightened. A cut export had no sums, passed as the last export, and nothing held `found` to the truth |
| `outages.rs` | Stricter. Each of the three helpers refuses the block that the old one did, and more |
| `noes.rs` | As strict. The deep fork's test asserts both outcomes, by when the word was signed. A word that is signed before the headers and comes after them is no longer a no, which is the fix. Two new tests hold both sides of that line, and the expected failure first asserts that the hold ends |
| `crowds.rs` | As strict. Only new fields were filled in |
| `browser.js`, `lapses.js` | Stricter, since 0.7.0 judged no lapse. The excuse for stalls adds up the whole machine's waits for cores and disks, so a busy machine excuses nearly all. Only an idle one tests much |
| `deep_reorganisation.rs` | Stricter |
| `home-fleet.toml` | Stricter in the longer lie and the burst, with every limit kept. No node now arrives beside the provider that stays a block behind, though one is still frozen |
| `history_leaves_a_providers_line_…` | As strict. Both counts are exact, and the bound on what history takes is the same |
| `new_providers_that_are_pruned_…` | As strict for the new promise. `pass` holds each older total to the truth at its own block, and the test adds `found` and the recovery |
| `each_block_is_sure_at_once_…` | As strict in each of its two cases. The case that it lost, two signatures beside a minority, is [the bug](bugs/minority-withholds-monitors-veto.md), which has its own test |

## The audit's rules, tightened

| Rule | Now | Falsified records that fail |
|---|---|---|
| `exports_add_up` | A cut export sums to what the wallet held at its last block, with or without unswept deposits. The last export may be cut only beside a faulty provider or a cut line | Six: a wrong height, wrong or missing sums, and a cut at the end |
| `found_coin_is_right`, which is new | `found` is for a block between the two totals'. It is right wherever 0.7.0's total had to be because an honest provider was in reach, except in wallets with funds outside their rings | Three |
| `credited_deposits_are_buried` | A `final` row is 6 deep when it is given and at each later reading. Only a folder that was put back since may name an ancestor | Three: a lower block with no such folder, with an earlier one, and on a fork |
| `restarts_keep_the_newest_snapshot` | Damage is an excuse up to the first answer after the start, and not only up to the start. **That is looser,** by a moment in which the node may not have opened its tables. [A second reader upholds it](#the-checks-that-changed-with-headers-in-parts) | Damage just after that answer |

## The checks that changed with headers in parts

A model that wrote none of these read each change to an existing check from eb8d7aac to 67df9491. It ran nothing. These three are weaker than they need be:

| Check | What it no longer holds | What would restore it |
|---|---|---|
| `changing_splits.rs`, `play_with_unproven_tips` | Any seed that ends on the valid tip with `chain_quiet` gets a new block, whether or not that tip is old. So a `chain_quiet` that comes too early passes here. The rest is as strict: a node gives that reason only once it follows the tip, it must show the new block, and it is watched for invalid ones throughout | Assert the run's age before mining |
| The model's `two_sound_monitors_are_enough_and_one_is_not` | Two monitors that fail after all three have signed are no longer played. That wait fell from 45 s to 14 by [a fix](bugs/slow-liar-holds-long-gap.md), and has no bound now. Both old bounds stay, and one monitor's report still ends no wait | Keep the old case with its new bounds, as the next test does |

The rest:

| Check | Verdict |
|---|---|
| The model's scaled monitors | **Looser, and right.** A line that is divided by the scale must carry only a share of what does not grow with the fleet. Callers weigh as before, and so does all on providers' lines. It eases every scaled run with monitors, so their figures can't be compared across be6650a9. That commit also changes the node, which has a test of its own |
| The model's `a_monitor_vouches_for_no_time_before_its_own_outage` | As strict for the new rule. The old bounds hold with two monitors, and the old case has a bound on each side |
| The scripted peers, for `GetHeaders` | No assertion changed. They ignore the length that is asked for and answer in one message, so only `swarm/headers.rs` and whole nodes play parts. `deep_forks.rs` wants the same last header |
| The former expected failures in `long_answers.rs`, `catching_up.rs` and `thin_lines.rs` | As strict. Each has the same workload and bound |
| The former expected failure for a fast clock | Stricter. Its monitors never answered, though its name says that they agree. It now has their reports, two dead providers, two wrong clocks and a freeze. That a node waits without them is asserted apart |
| `submission.rs` | Stricter. Another version's child was evicted unnamed, and is now kept. No case in that file sets `list`, which is the exception |
| The audit's `_is_owed` | **Looser, and needed.** A table can be spoiled after the start and before the node opens it. Such damage can also restart the node in place, so the first answer is the earliest safe bound. Records on both sides of it are tested |
| The audit's other rules | Stricter |
| `test.sh` | As strict. The same commands run, each failure reaches the exit code, and one no longer hides the next |
| The page's concurrency | As strict, with no assertion or limit changed. On 8 cores four parts run at once in place of 13, and two beside `litecoind` in place of one. The planted faults may now build beside them, and a busy machine still excuses lapses |
| The wallet's `pass`, `lookups.rs`, `feed.rs`, `news.rs`, `reach.rs` and `upgrading.rs` | Stricter. The new bounds in `pass` imply the old one |
| `kinds.rs`, `phone.js`, `monitors_roots.rs`, `under_way.rs` | Stricter, by further assertions |

### The six narrowed wordings

The same model asked whether the older words held, from the code and the bugs' tests.

| Wording | Did the older words hold? | Verdict |
|---|---|---|
| A certified block may be invalid if most full nodes lack a consensus rule | No. An honest provider signs what its full node accepts | Upheld |
| One liar's no beside a single honest provider is a tie | No. One backer is no more than one no, and 0.7.0's promise 2 said so too | Upheld |
| A hold lasts 20 times the length of the side's own fork | No. `DEAD_BRANCH_RATIO` is 20, and a fork of 20 blocks held a node for about 390 | Upheld. The code counts work, which is length only at an even difficulty |
| Behind a proxy, backers count together | **Yes.** They all answer one poll, so the first limit covers it, as [the bug](bugs/buffered-echoes-count-together.md) says | **The row gives away more than it need.** It drops that limit's conditions: the backers must outnumber the notes, and lead each by 3 |
| A cancellation can lose to a pin or to high fees | Yes. They already let it lose the race | It names causes, and promises no less |
| A third monitor that is behind or slow has no veto | No. `agreed_root` and `yields_at` pass over one that is more than `MAX_LAG` behind, and wait only `LAST_MONITOR_WAIT` | Upheld |
