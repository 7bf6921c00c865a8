# Changed checks, and the arguments that no fix is possible

Models that wrote none of the changes read every removed or altered line of a test, scenario, checker, audit rule or planted fault: one from 7457b59 to 8360ead, and another from f1fa955 to ec696b2.
They built and ran nothing, so the fixes that they propose are untried. Renamings, changes of signature, and expected failures that became plain tests are left out.

## Wrongly loosened

Each that they named has been restored. So have those of two later readings, [from 5f1db60](#from-5f1db60-to-17646abb) and [from b488b96d](#from-b488b96d).

## Looser, as the cost of an ordered fix

| Check | The fix |
|---|---|
| `providers-gone` (1.5 to 12 s), `providers-vanish` (3 to 13 s), three tests in `rounds.rs` | The absent are asked again about each block |
| `a_start_waits_for_a_mute_provider_…` and `a_liar_that_keeps_naming_unknown_blocks_…` (2 to 10 s) | A stale majority no longer ends a round. A new test holds a start to no wait if a provider refuses the call |
| Two tests in `disputes.rs` and the model's `liars_who_dispute_true_proofs_…` allow a rollback | An unsettled dispute is retaken without proofs |
| A further 25 to 45 s for the total in `annexes.rs` and two tests of `lookups.rs`; an older total in `searching.rs` | A total waits for every provider that is heard. The old deadlines still hold for the search |
| An older history in `false_proofs.rs`, `missing.rs`, `copies.rs`, `random.rs` and the twin of `restoring.rs` | A history stays at its last right block |
| `Truth::check_searched` lets a history name a replaced block | A history waits for the search after an unread fork. It must say that it is incomplete, and be exact for the chain that it names |
| Two tests in `crashes.rs`, and the lower block of `restoring.rs` | The wallet follows the node down. A final swap must still stay mined |
| `random_market.rs`: the owner cancels a fill that the fee budget can't pay for | A taker can't set a maker's fee. The fill must then end |
| `one_honest_provider_is_enough_…` has a fourth liar, which earns no blame | A node whose providers are all blamed signs nothing, as promise 2 asks. The new liar drops swaps too, and the assertions are the same |
| `an_offer_whose_output_was_spent_before_it_was_listed_…` lets the offer be listed for a time | A provider looks for the spend after a block. The test now runs real nodes, but does not bound the number of blocks |
| The largest restore is 6 GiB, where it was 256 MiB | Strangers can swell a backup. The new tests show that 300 MB are let in, and none restores that much |
| The honest relays of `shares.rs` have a /24 each; the QUIC pause takes a crowd | One network group gets one share, and one address pauses only itself |
| The page's journey confirms a new preview, repeats "Restore again", and needs the link after a restart | Orders keep to what was agreed, a search must end first, and a tab's token ends with the node |

Tests with 13 liars were to pass unchanged. Those in the third and fourth rows did not, because two other ordered fixes rule out what they required.

## As strict

| Check | Note |
|---|---|
| Audit: `outcome_unknown`, event numbers, `fills_add_up` | They follow the new replies |
| Audit: `no_block_is_shown_for_long` counts a [restart in place](bugs/audit-misses-restart-in-place.md) as a start | It always counted anew from a start, and `old_tips_are_not_confirmed` bounds the age across starts. It takes the node's log for the restart, and asks for no cause |
| Audit: `outrun_nodes_refuse` and `lonely_nodes_sign_nothing` pass over a [repeated take](bugs/audit-takes-repeat-for-new-swap.md) | An earlier reply had the same offer, item and txid, so nothing new was signed |
| `one_provider_with_other_entries_holds_back_…` no longer checks the forged provider's balances | One of them is wrong by design. The node is checked as before |
| The table in `vouch.rs` has no `Opposed`; a test of the dialler names 5 s | Every lasting dispute now starts a replay, and the dialler's bound is the old one |
| The silent maker, the crashed taker, the lost reply, `only_a_sweep_pays_…` | They require the new words in place of the old |
| `the_wallet_is_guarded_…` waits for a total | An unknown total is a right answer, and the comparison is the same |
| `assert_agrees` reads an offer that was never opened as a payment to oneself, and wants a `reorged` offer open if the ledger has it | The chain shows no offer in the first case, and anybody can take it in the second |
| `Trader::flush` saves after each verdict, and the copy's random test ends by making lost cancellations again | A node does both |
| `random_market.rs` agrees to a cancellation's preview | The commands and the page do so. The test used to drop the refusal |
| `confirmed_tokens_come_free_…` drops the deposit, where it killed it | `a_payment_from_a_deposit_whose_parent_has_lost_ends` has the old case, and requires more |
| `crashes.rs` expects no more orders than were given; two tests of damage skip the journal's marker | The last disk call of an order may fail harmlessly, and the marker has no bytes and no twin |
| `snapshots.rs` and `damage.rs` run the store's tasks after a rest | The sorting has moved to a task, which must now report the damage |
| `…_leaves_that_ledger_…` first runs beside a provider with the same false release, and N8's provider starts before the release | An archive would end the first run too early. The assertions stay, and N8's test also requires that a restart be refused |
| The expected failures of K9, N16 and the silent withdrawal | Each shows what is left of a bug. K9's provider now takes 11 s, and a plain test has the old delay |
| The page's double click and own rows; new labels | The clicks and assertions are the same |
| The prompt for words, a provider's early move, the prover's log, the audit's verdict file, the listings, the fuzzers | They follow the new behaviour |
| Planted faults | `3-dissent-ignored` also waives inquiries, and `trading-unsaved-quote` also drops a new record. These and `1-unconfirmed-proof` plant the same fault in the new code. The rest only moved |

## Stricter

| Check | What it no longer excuses, or now requires |
|---|---|
| The checker of conflicts, and its tests | A partition, a repair, a tie or a lead of 6 |
| The checker of freshness, and `a_node_that_has_lost_every_provider_…` | 29 s without a provider, in place of 55 |
| The checker of wallets, and `_has_honest_filters` | A wrong total while a provider is unheard, or just after a start |
| The model's trader and the historian | An offer's opening listed as a swap |
| `exports_add_up`, `sums`, `payments_are_made_once` | Empty cells, and a payment that was refused with `storage` |
| `making.rs`, `cheating.rs`, `World::send` | A removed case is back, a tie is exact, a swap must end, and fee limits apply |
| `random_payments.rs`, `a_cancellation_shuts_out_every_version_…` | A mempool that replaces nothing, and an item that ends when its deposit's parent has lost |
| Three tests of `restoring.rs`, now one | Amounts must be known after a restart |
| `signing.rs`, `one_provider_that_cannot_name_…`, the model's added seeds | A hung provider answers no nonce, and 13 backers lose |
| `an_honest_provider_that_returns_late_…`, two tests of `journal_copies.rs` | 15 cases must recover in full, and a journal must open as the right one and report its loss |
| `a_file_past_the_limit_…` | Any text but a backup is refused past 1 MiB |

## Loosened for a time, and restored

| Check | Today |
|---|---|
| The wallet's random tests had a fixed seed, and could end early on three bugs | They draw fresh seeds and excuse nothing. No build has passed 600 fresh runs, and [late builds still failed now and then](bugs/K22.md) |
| `a_maker_with_no_dialable_peer_can_be_traded_with` was removed | The maker gets a host when it asks, and the trade is required again |
| The page's suite added a bid of its own | The bid is gone, and [the cause](bugs/demo-sale-finds-no-bid.md) is fixed |
| `Trader::audit` let an unmined item count or not | It is exact again when nothing is pending. It takes the wallet's word that an item with no fee is refused or paused |
| `assert_agrees` excused any payment to oneself | The payment must spend an input of a cancelled item, whose fee covers both cancellations |
| The lab installed the release for every real host | Fresh hosts install it themselves |
| The family `silenced` mined one rival, 30 s late | It mines up to 10 with no delay, and the backers sign those of equal work in turn |

## Arguments that do not hold in full

Each of these bugs is open, except N8, whose remaining parts are open under their own names.

| Argument | What it misses | A fix |
|---|---|---|
| [K12](bugs/K12.md), last paragraph | Relays keep the bundles that honest providers have pruned, but a sweep asks only the objector. A node that takes no proofs never shows the false ledger | Let a sweep that is refused go on with relays. One liar can then use their uplinks |
| [K13](bugs/K13.md) | The brief lets a node stay 2 blocks behind, so the two worlds need opposite answers only from a lead of 3 | Stay behind while most of the roster is silent |
| [A silent withdrawal](bugs/put-back-folder-forgets-a-silent-withdrawal.md) | It holds only for a node that had no network. A locked wallet, a provider's restart and an answer after 3 s are matters of design | Sign the withdrawal ahead, keep sheets on disk, and heed a late answer |
| [An outvoted provider](bugs/outvoted-provider-misses-false-release.md) | It does not cover a node that gets no digest in 10 s and confirms. No test shows that, and nobody has timed a digest at full size | Wait for the first digest |
| [K20](bugs/K20.md), that no expected failure can exist | The file itself names two known wrong behaviours | Mark their tests as expected to fail on those systems |
| [N8](bugs/N8.md), that a node compares entries before it confirms any | A node that [falls back on the release](bugs/vouched-node-falls-back-on-false-release.md) compares nothing, and [nor does a provider](bugs/later-release-leaves-providers-false.md) | Those two files say what is left to try |

The fix of N8 has [a high price](bugs/odd-digest-stops-new-node.md). One liar beside one honest provider makes a node replay the whole history, once for each release, and the brief says that users never download the whole chain.

## Arguments that hold

| Argument | Note |
|---|---|
| [K9](bugs/K9.md) | Every finite wait has the fault |
| [K11](bugs/K11.md) | A withheld block leaves a dissenter nothing to prove. The bug is rightly open for a published block |
| [N25](bugs/N25.md) | A cheat chooses coins that no block proves, and costs as much with no liar. Proofs would help only an honest party whose coin a block has spent |
| [K19](bugs/K19.md) | It is fixed wherever the marker outlasts the loss. The marker's rename is not synced, so a disk that drops acknowledged writes at a power cut may drop it too. The two worlds cover an order that was never sent, and not one that a mempool holds |
| [N14](bugs/N14.md) | No fix keeps to the token rules. The bug is rightly open for new rules |
| [K8](bugs/K8.md) | No bound on keys is enough. The owner can now raise it, and the bug is rightly open for the default |
| [Whole blocks](whole-blocks.md), the dead provider | Only given that a wallet does not download every block, which the argument should say. A whole block does prove absence |
| [K10](bugs/K10.md); [N6](bugs/N6.md) | No clock or signature tells the worlds apart |
| [N24](bugs/N24.md), [N26](bugs/N26.md) | Nothing proves what a mempool holds, or who owns a key |
| [N30](bugs/N30.md) | One honest provider must be enough against a false proof |
| [N35](bugs/N35.md), [throttled UDP](bugs/throttled-udp-delays-sync.md), [a repaired provider](bugs/repaired-provider-takes-a-minute.md) | They cost a bounded time, and no answer |
| [Snapshots of a fork that was left](bugs/left-fork-snapshots.md) | A snapshot that was removed is not the node's newest |
| [An unbudgeted fill](bugs/unbudgeted-fill-stays-open.md) | The test was wrong, and the same moves must now end the fill |
| [A refused genesis](bugs/refused-genesis-keeps-its-deposit.md) | A signed genesis may be mined whatever the full node replied |

## Features

The fixes were to add none. Since f1fa955 users have one new option, `wallet rescan --more-keys`, which is the only way to the tokens of K8 once the old folder is lost.
The sweep, the digest of entries, the call for a last sheet and the query for ancestors are new mechanisms. Each serves one bug, and has no setting.

## The operator's tests

Another model read [their changes](bugs/operator-tests-fail-by-chance.md). The ports and the pause are as strict as before, and the wallet's test of two forks is stricter.
Giving each test a network of its own hides no known fault in the product. Two networks that meet [give the same `disputed_branch`](bugs/stray-branch-holds-node.md) on real nodes, and that refusal is right.

## From cbd6699 to f95ff47

Another model that wrote none of these changes read them in the same way, and ran nothing. No check was wrongly loosened, and no scenario, seed or planted fault changed.

| Check | Verdict |
|---|---|
| Audit: the codes `key_used_elsewhere` and `busy` | Rightly added, since the manual has them. No rule checks that such a refusal is true |
| Five comparisons of a restored balance leave out `not_counted` | As strict. Every figure is still compared, and two tests require the sentence |
| `a_reorganisation_at_each_step` wants `conflicted` for a swap whose parent was replaced | Stricter. The old state was the bug |
| `a_folder_that_is_put_back_lists_no_quote_…` has its three providers from the start, and a silent provider fails a stamp's call | Rightly changed. Each provider now keeps its own stamps, and a new test has one that answers late |
| The expected failure of the full book is a plain test, whose maker is a leaf | Narrower, and rightly so. A carrier asks nobody for room, but every real book has the same size as its own |
| The expected failures of K14 and the silent withdrawal | Each shows a part of what is left. Plain tests have the lock, and a withdrawal that providers hear |
| `a_node_that_loses_its_tables_…` waits 1 s, where it waited for the note `.vouched` | Rightly changed, since a ledger from the genesis earns no note. It is weaker: on a busy machine it could miss the old fault, and nobody has seen this form fail |
| Eight more expected failures are plain tests | As strict or stricter. N17 keeps its scenario and its 90 s. Two tests of ancestors now sync directly, where they ran the searcher for 120 s |
| The table in `vouch.rs`, the fast blocks, `full_disk.rs`, the words in `disk_faults.rs`, the archive's second case | Stricter |
| The tests that left `cancelling.rs` | All are kept, with the same assertions |
| A start waits 3 s for the folder's lock, where it waited 0.5 s | This is [a fix](bugs/start-after-a-kill-finds-the-lock-held.md). A second node is still refused |

These arguments leave a part that could be fixed.

| Argument | What it misses | A fix |
|---|---|---|
| [An outvoted provider](bugs/outvoted-provider-misses-false-release.md) | One agreeing digest is enough if the honest ones take over 10 s, and a late answer is dropped. A provider asks nobody. The two worlds also need a network with no archive | Wait for most of the providers that are heard, and let a provider compare too |
| [A silent withdrawal](bugs/put-back-folder-forgets-a-silent-withdrawal.md) | A revision is only a count. An image that makes as many changes as it has lost, and restarts before a provider answers, is never noticed, even by an honest provider that has the withdrawal | Save the revision that providers last confirmed, and ask with that first |
| [A copy from before the upgrade](bugs/copy-from-before-upgrade-skips-events.md) | One answer is safe in both worlds: `events_expired`, which 7457b59 documents. The argument prefers a silent gap to one refusal. A test can show the gap | Give new numbers to a journal that has no marker |
| [K14](bugs/K14.md) | It holds for a slow taker. A prompt one also pays if the maker's node is stopped cleanly during the swap, or the maker's providers give no verdict on its coins in time | Let a stop wait as a lock does. A maker could also hear a provider before it gives a share |
| [Tied digests](bugs/tied-digests-force-a-replay.md) | It holds for a new node. One whose ledger was vouched for or reproduced under the last release, and matches the new one, forgets that and can be made to replay | Carry that verdict over to a release that matches |
| [N32](bugs/N32.md) | It holds for a crowd that fills a chain of swaps, but the test has six takers. The worlds look alike only because `Wait` carries no evidence | Name the last swap in `Wait`, and wait on while providers confirm new ones. Only a free refusal is at stake |

These hold.

| Argument | Note |
|---|---|
| [K8](bugs/K8.md) | No restore can give a right total at once. The keys are finite, though, so a derivation in the background would end, in about a week, and not merely move the bound. That price is too high, and the bug is rightly open |
| [Fast blocks](bugs/fast-blocks-outrun-rounds.md) | It follows from the 10 s in which a provider may dissent, and the node only refuses |
| [A stray branch](bugs/stray-branch-holds-node.md) | The refusal is right. In the first world it breaks the promise of 2 blocks, so "no fix possible" is the truer state |
| [An evicted payment](bugs/evicted-payment-reads-pending.md) | The manual says that `pending` means sent |
| [A quote after a fork](bugs/quote-reads-cancelled-after-fork.md) | The manual describes this case. Nobody has shown that the three items which were seen are of this kind |
| [An unpublished roster](bugs/unpublished-roster-stops-nodes.md) | The operators left the manual, and the node refuses. Its log could name the cause |

## The last changes

Another model read these. [The test of a taker's crash](bugs/crashed-takers-test-fails-by-chance.md) and [two planted faults](bugs/planted-faults-go-stale.md) were rightly changed, though that test no longer meets a crash between signing and sending by chance.
The argument on [a fast clock](bugs/fast-clock-waits-for-a-block.md) holds only for a first start, and the rest has since been fixed.

## From 5f1db60 to 17646abb

Another model that wrote none of these changes read them in the same way, in one pass. It built and ran nothing, so its findings come from reading and its fixes are untried. No scenario, seed or audit rule changed.

| Check | Verdict |
|---|---|
| The planted fault `trading-unsaved-quote` names the modelled family, where it named a real run | Wrongly loosened, though mildly. The patch was rightly mended, but the real run then missed it and was dropped. It has since been mended: the patch also names `quote-crashes`, a real run that kills makers just after they quote. That caught it with each of three seeds |
| `expect_own_whole_table` waits for the node every 50 blocks | As strict, since it is a set-up and the assertions stay. But it also checked the balances of a node on a forged release, and such a check has failed by chance before. It now waits only for the tip. Why the provider fell silent is still inferred |
| `a_pause_of_the_takers_node_…` waits 2.5 s for 1.5 s; `nobody_signs_for_coins_…` silences the providers after the share | Looser, as the cost of the maker's question before a share. The assertions are the same, and K14's test has a maker whose providers are silent from the start |
| The odd provider is deaf to digests; it and the tied honest providers are awaited at the tip, and not until synced | Looser, as the cost of providers comparing entries. The node is checked as before, and new tests have providers that hear |
| The store's test of an overtaken ledger wants the spare kept with its origin, where it wanted the genesis | Looser, as the cost of keeping a sound spare. A new test checks a node's balances after a fork. For a lost release file it checks only the origin |
| `expected` counts a payment whose cancellation was refused | As strict. The sum is still exact, and the old case stays. It takes the wallet's word for the refusal |
| The copy from before the upgrade uses real files | As strict. It requires `events_expired`, and that the original keeps its numbers. It no longer covers a disk with no file times |
| The market's floor gives a turn to nodes that await the book; `lose_power` stops at once; the lock during a swap; the tables in `vouch.rs` and `lookup.rs` | As strict. Each old case is kept |
| The dispute over a dead release waits for right balances, where it slept 20 s | Stricter on the answer. Its deadline is now the bench's usual one |
| The expected failures of the fast clock, the unmined key, K14's silent providers, the late restore and the vouched ledger are plain tests | As strict or stricter |
| A false snapshot must end the node with its error; a hiding provider also hides tags; two more forbidden calls must be named; the rules' bench restarts with its clock's error | Stricter |
| The tests that left `release.rs` and `figures.rs` | All are kept, and differ only as above |

These arguments leave a part that could be fixed, so their bugs are open.

| Argument | What it misses | A fix |
|---|---|---|
| [An outvoted provider](bugs/outvoted-provider-misses-false-release.md), [tied digests](bugs/tied-digests-force-a-replay.md) | The worlds differ short of the whole history. Every provider signs the same ledger hash, which commits to each created entry and each spent output, so a liar can't copy an honest archive's evidence | Halve the digests down to one entry. The side that has it shows the changes of the block that made it, and the other side those of a block that spent it, each with the chain of hashes. That chain needs a small link for each block, so the hash's format must change, which is a cost |
| The same two | The tests' forged release has true rows and one false balance. The release itself then tells the worlds apart | Since done: the digest's pass recomputes balances and postings from the rows, and the tests forge a row |
| [K14](bugs/K14.md) | It holds for a slow taker and for lost providers. A maker that crashes and is back within 10 s can ask about the taker's coins, and refuses only because it kept its shares in memory. Shutting out more than three shares is a price, and not impossible | Save each share, or let the taker return it sealed. Measure a higher bound |
| [A key from before the upgrade](bugs/earlier-release-key-pays-twice.md) | It holds for a wallet that the new release never opened. The reported one was upgraded first, and then knew the key. | Let the upgraded wallet publish tags of its old keys, on the chain or with providers, at a cost in fees or storage |

This holds.

| Argument | Note |
|---|---|
| [A refused cancellation](bugs/refused-cancellation-unbalances-pending.md) | The deposit and the payment cancel out. The test's sum counted the fee without the amounts |

## After 17646abb

One more model read two changes, and ran nothing.

| Check | Verdict |
|---|---|
| The audit's `copy_blocks` begins at the common ancestor | As strict, since [the act was wrong](bugs/audit-leaves-dissenters-on-a-dead-fork.md). A side with old work that is overruled at the second count now has a test of its own in `dissent.rs` |
| `expected` passes over a cancelling payment that is paused | As strict. The next section has its later change |

## From b488b96d

Another model that wrote none of these changes read every removed or altered line of a check, in that commit and since. No seed, audit rule or checker changed, and no scenario was altered.

Two tests were rightly called wrong, but their replacements were wrongly loosened. Both are restored.

| Check | What had come to pass | Today |
|---|---|---|
| [The QUIC flood](bugs/flood-test-fails-under-load.md) waits from the last call's end, where it had 180 s in all | A host that closes its callers a few at a time, for as long as it likes | The host must also close each silent caller within 90 s of taking it. That is timed at the host, so a slow client can't fail it. The close's way to the caller has only the new wait |
| [The relay's 16 filters](bugs/filter-test-fails-under-load.md) are counted again with a new relay | A wallet that only sometimes asks twice, with no late answer | A rescan that ends within 1 s may not ask for more than 16 |

The model planted each of those two faults. The loosened tests passed with them, and the restored ones failed. Without the faults, both passed 20 of 20 runs at ten to a core.
The other verdicts come from reading.

| Check | Verdict |
|---|---|
| `expected` passes over a cancelling payment that lists no fee | Looser, since the sum was wrong to count a payment whose parent is lost. It takes the wallet's word for the fee, but stays exact. `a_refused_replacement_leaves_…` and `a_payment_stays_pending_while_…` still require a live one to count |
| [The page's helpers](bugs/page-tests-fail-when-unsynced.md) repeat a call that is refused as `unsynced` | Looser, since a node that is held up must refuse. They would now miss a needless refusal that soon ends. The provider's tests place orders on real nodes and allow none, and the page's handling is tested with a made-up one |
| `Tab.press`, `Tab.confirm`, the page's altered replies | As strict. Only a click that no enabled button got is repeated, and the receipt must have the same title |
| The expected failure of the first order is a plain test, with a book from a real carrier | Stricter, as it wants the price in three ways. The old set-up gave an empty book by hand, which is what the fix keeps a carrier from doing |
| The expected failures of a copy's parent and of an evicted order are plain tests | Stricter. They add restarts and ancestors. The second now needs a provider to be heard, which is how the fix learns of an eviction |
| The wallet's model provider lists ancestors of tagged transactions | As strict. So does the real one, and a test with real nodes has such ancestors |
| `an_older_copy_refuses_the_keys_…` has two untagged ancestors | As strict. The keys and assertions are the same, and `a_copy_refuses_a_used_key_at_…` has the old case of an order whose parent is mined |
| The forged release moves one entry, and agrees with itself | Stricter, since it is harder to find. The old forgery has a test of its own, which requires a dispute |
| Three tests of digests wait for their providers, and `replays_in_a_tie` holds the honest digest back | As strict. Each sets up the vote that it names, and the tie must now show as a dispute |
| The split of the market's `faults.rs`; the shared helpers of `guesses.rs`, `keys.rs` and `tests/snapshot.rs` | As strict. The cases and assertions are the same |
| `trading-unsaved-quote` also names `quote-crashes`; the new cases in `disk_faults.rs`, `journey.js` and the tests of secrets | Stricter |

Each of these arguments leaves a part uncovered, which its file names. Those parts are open bugs with expected failures, except that of the unshown order.

| Argument | What holds | What it misses |
|---|---|---|
| [A disk image](bugs/disk-image-forgets-unsent-orders.md) | An unsent order is known nowhere | Event numbers could be kept apart, with a new range at each start |
| [A fast clock](bugs/fast-clock-waits-at-a-first-start.md) | The first start | A node that returns could go by the difference between the clocks that it once believed |
| [An unshown order](bugs/unshown-order-is-repeated.md) | A copy can't know of it | A copy could shut it out by moving all of its coins first, at a high price |
| [`--max-peers`](bugs/max-peers-omits-providers.md) | Providers need places of their own | Any caller can claim one |
| [A late `--archive`](bugs/late-archive-lacks-older-blocks.md) | No balance is at stake | Only the manual changed, and the node does not say what it lacks |

The argument that a release's check of itself [breaks no tie](bugs/tied-digests-force-a-replay.md) holds.

## From 1f94cfbf

Models that wrote none of these changes read them.

| Check | Verdict |
|---|---|
| `a_liar_holds_up_only_the_key_that_…` lets a backup's second key wait 6 s, where it allowed none | Looser, and rightly. The old test required [the bug](bugs/running-copy-repeats-pooled-key.md): lists from 45 s before had to do. A new third key may not wait |
| `check` in `repeats.rs` renews the survey | As strict. So does the node |
| The page's tests repeat an Enter or a tap that reached no enabled button | Slightly looser, and rightly. The assertions are the same, but a key press that the page sometimes swallowed would pass |
| The test of a lost purchase is expected to fail | Right, since [its fix was undone](bugs/copy-calls-lost-purchase-placed.md) |
| `together/keys.rs` | Stricter |
| The votes in `vouch.rs` name a block; moved helpers of the release and market tests | As strict |
| The API's fuzz target begins its keys with the node's run | The same assertions, and slightly narrower. Any other key now waits for providers, which that node lacks, so its seeds no longer reach that check |
| A preview's survey in `standby.rs` has 17 s of modelled time, where it had 4 | As strict for what the test asserts |
| `false_release.rs` asserts the block that was compared | Stricter |
