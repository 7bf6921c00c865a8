# Suspicions about 0.5.0

Models that read or tested 0.5.0 left suspicions that they had not reproduced. This says what became of each. A bug's file has its state. [Leads](leads.md) has those that are still untraced.

## Operators, packages and outside programs

| Suspicion | Outcome | Evidence |
|---|---|---|
| `provider check` passes Litecoin releases that lack consensus rules | bug | [provider-check-passes-old-litecoin](bugs/provider-check-passes-old-litecoin.md) |
| A Windows node never hears a log-off | bug | [windows-misses-log-off](bugs/windows-misses-log-off.md) |
| Sparrow's exports are refused | bug | [two-chain-export-lacks-offers](bugs/two-chain-export-lacks-offers.md) |
| Two replacement errors are taken for missing inputs | bug | [replacement-errors-hint-at-missing-input](bugs/replacement-errors-hint-at-missing-input.md) |
| `unmined` can't read a payment out of MWEB | bug | [unmined-misses-mweb-payments](bugs/unmined-misses-mweb-payments.md) |
| dpkg ranks a candidate above its release | bug | [candidate-outranks-its-release](bugs/candidate-outranks-its-release.md) |
| A dangling settings file is taken for none | bug | [dangling-settings-drop-the-proxy](bugs/dangling-settings-drop-the-proxy.md) |
| An upgrade stops a node that has both names of the settings file | true, and right: either file may name a proxy. The message names both, and the changelog has the step | `src/cli/settings.rs` |
| `release verify` calls a good package forged beside an older list | the message now names the list's release, and that cause too | `src/release/verify.rs` |
| `status` advises `kestrel start` beside a stopped provider | bug | [start-runs-lite-node-in-providers-folder](bugs/start-runs-lite-node-in-providers-folder.md) |
| `attest` refuses a deep block with `--history-mb 0` | bug | [attest-calls-deep-block-shallow](bugs/attest-calls-deep-block-shallow.md) |
| A refused `snapshot build` overwrites its output | bug | [refused-build-replaces-snapshot](bugs/refused-build-replaces-snapshot.md) |
| Moving `endings-*` loses a set | bug | [moved-endings-are-lost](bugs/moved-endings-are-lost.md) |
| `release version` is old until the node starts | bug | [verify-passes-older-than-installed](bugs/verify-passes-older-than-installed.md) |
| The label import takes 13 MiB | bug | [label-route-passes-its-limit](bugs/label-route-passes-its-limit.md) |
| A generated client can't read `/metrics` or the labels, or resume with no body | not repeated with openapi-python-client. No other generator was tried |  |
| The example bot re-prices its owner's quotes | bug | [bot-reprices-owners-quote](bugs/bot-reprices-owners-quote.md) |
| One key signs programs and rosters, and can't be replaced | true. It breaks no promise, and a second key is a new feature | [releases.md](releases.md) |
| Run proofs rest on an unaudited library | true, and not tried. It needs an outside audit | [run-proofs-review.md](run-proofs-review.md) |
| `snapshot revoke` takes a mistyped earlier pin | bug | [mistyped-earlier-pin-reads-revoked](bugs/mistyped-earlier-pin-reads-revoked.md) |
| A withdrawn release verifies until the node hears of that | bug | [unheard-withdrawal-verifies](bugs/unheard-withdrawal-verifies.md), [synced-node-verifies-withdrawn-release](bugs/synced-node-verifies-withdrawn-release.md) |
| `release sign` signs a leftover candidate | bug | [candidate-is-signed-as-release](bugs/candidate-is-signed-as-release.md) |
| Secrets from an earlier Windows build stay readable | bug | [copied-secrets-stay-open](bugs/copied-secrets-stay-open.md) |
| A program that takes the page's port can ask for the passphrase | true. A fresh port for each run would not help, since an old tab goes on calling its old port | [N21](bugs/N21.md) |
| `kestrel start` says "running already" of a stopping node | bug | [start-passes-stopping-node](bugs/start-passes-stopping-node.md) |
| `kestrel start` does not compare `metered` | bug | [start-ignores-metered-of-running-node](bugs/start-ignores-metered-of-running-node.md) |
| `kestrel status` does not name the proxy | it now does | `tests/operator/installed.rs::the_status_names_the_proxy` |
| An emptied `api.token` locks commands out | bug | [emptied-token-stays-valid](bugs/emptied-token-stays-valid.md) |
| Whole amounts are refused beside a date | bug | [date-column-refuses-whole-amounts](bugs/date-column-refuses-whole-amounts.md) |

## The chain

| Suspicion | Outcome | Evidence |
|---|---|---|
| `quickest_dial` outlasts a wake and a change of network | True, and fixed | `splits.rs::a_quick_line_before_a_wake_or_a_move_does_not_slow_the_vote_on_a_slow_one` |
| A paused virtual machine reads `synced` for 19 s | It could last far longer, which is fixed. Up to 19 s remain | paused-guest-ignores-providers-clocks, returned-provider-hides-pause, K10 |
| A stale tip reads `synced` beside a frozen liar that rejects, or a trailing provider | Ruled out where monitors answer | `stale_minority.rs::a_frozen_liar_gains_nothing_…`, `a_provider_that_trails_and_still_moves_…` |
| The same after a fourth drop | Fixed for reported drops, open for the rest | fourth-drop-ends-round |
| A frozen provider that an orphan keeps `current` vouches for swaps | Covered: it is now `behind`. No swap was run | orphan-defeats-the-bar |
| Doubt on K13: hold back two blocks | A real node then read `synced` 3 behind just after 10 of 10 blocks. One block is left to try | K13 |
| Doubts on K9, K10, K11 | Read again. Their files answer each (a longer wait, 7 intervals, fault proofs). Nothing built | K9, K10, K11 |
| Doubt on N6: use monitors' clocks | Not built. It would narrow N6 only where monitors answer and know no later block | N6 |
| Weakened: `one_false_monitor_holds_no_node_…`, `a_frozen_liar_gains_nothing_…` | Both old cases pass again | false-monitors-hold-node-for-good, true-monitors-hold-honest-rejecters |
| Weakened: `a_node_whose_clock_is_slow_goes_by_…` | Still weaker, now only until the next block | fast-providers-hold-slow-node |
| Weakened: `providers_that_keep_returning_…`, `hosts_that_refuse_every_dial_…`, the 65 s of `hosts_that_let_every_test_…`, `repaired_providers_…`, a provider that never gives hashes | No time | |
| `storm-wake`'s rollbacks | Forfeited disputes, in the run that printed their causes | [large-model-runs.md](large-model-runs.md#rollbacks-with-no-reorganisation) |
| Stalled wakes beside one sound provider; 19 of 308 checks in `awaiting_providers`; a block "which nobody mined"; K12's rows; a slow Tor circuit | No time | |
| `blame.json` and `recent-block.json` have no checksum | Read only; not tested | votes-file-has-no-checksum |

## The wallet's search

| Suspicion | Outcome | Evidence |
|---|---|---|
| A frozen honest provider exposed all others, and the search stopped and named nobody | A bug, fixed earlier | [total-waits-for-unnamed-provider](bugs/total-waits-for-unnamed-provider.md) |
| After a deep fork, wallets said that providers "may be hiding" payments | Not a wrong figure, by reading only: `Coverage::searching` says that whenever one provider trails. Not reproduced | crates/search/src/coverage.rs |
| Pruned providers are chosen as stand-ins | A bug, fixed earlier | [pruned-provider-is-chosen-as-helper](bugs/pruned-provider-is-chosen-as-helper.md) |
| Providers took over 80 s to index 300 empty blocks on a busy machine | No time | |
| Four large filters evict the honest one from a relay | Fixed earlier | `filter_cache.rs::one_providers_large_filters_do_not_evict_anothers` |
| Two liars may prolong a hearing | A bug, fixed | [two-liars-prolong-a-hearing](bugs/two-liars-prolong-a-hearing.md) |
| A restored total stood still for over 70 s beside a dead provider | Not reproduced: in the wallet's harness it comes within 60 s. No time on real nodes | `figures/older.rs::a_provider_that_ignores_a_few_older_blocks_holds_a_total_for_a_minute_at_most` |
| A restore gives too low a coin total | A bug, fixed beside honest providers | [restore-misses-coin-before-genesis](bugs/restore-misses-coin-before-genesis.md), [K7](bugs/K7.md) |
| One liar that joins, returns or is silent holds totals or forces whole blocks | Bugs, open | [returning-provider-holds-coin-total](bugs/returning-provider-holds-coin-total.md), [silent-provider-costs-whole-blocks](bugs/silent-provider-costs-whole-blocks.md) |
| Totals come later than in 0.5.0 after `storm-reorg`; 5 s late beside a new dissenter | No time | |

## The wallet

| Suspicion | Outcome | Evidence |
|---|---|---|
| A false list of tags frees a failed order's coin | Shown, and fixed | [false-list-frees-failed-orders-coin](bugs/false-list-frees-failed-orders-coin.md) |
| A false list stops a maker's splits | Ruled out for a minority of liars, by reading: a maker's split retries as an ordered one does. A lying majority still stops both, as the manual says | `one_providers_made_up_list_stops_no_split_or_merge` |
| A key is refused after a preview and pruning, until a restart | Ruled out: a restart changes nothing, and a preview's key pays | `pruning_after_a_preview_bars_only_bare_keys_and_a_restart_changes_nothing` |
| A bare key pays twice in a disk image | Narrowed | [disk-image-pays-bare-key-twice](bugs/disk-image-pays-bare-key-twice.md) |
| So it does with over 1,024 unmined keys, or a cut key | The first was fixed earlier. The second is narrowed | [many-unmined-keys-pay-twice](bugs/many-unmined-keys-pay-twice.md), [cut-preview-key-pays-twice](bugs/cut-preview-key-pays-twice.md) |
| A copy replaces another's payment | Narrowed | [copy-replaces-acknowledged-payment](bugs/copy-replaces-acknowledged-payment.md) |
| Equal unkeyed payments both read as paid | Narrowed | [equal-payments-both-read-final](bugs/equal-payments-both-read-final.md) |
| A cancelled offer is sold while the wallet is locked | Narrowed | [K4](bugs/K4.md) |
| A copy carries out a failed order | No fix possible, upheld by a second reader | [failed-orders-key-outlives-it](bugs/failed-orders-key-outlives-it.md) |
| N14 could be fixed by new token rules | The doubt is right, so it is open. Not tried | [N14](bugs/N14.md) |
| A deep fork makes paid payees read unpaid | Fixed earlier | [deep-fork-strands-lists-item](bugs/deep-fork-strands-lists-item.md) |
| A list past the largest supply underflows | Fixed earlier | [list-past-largest-supply-panics](bugs/list-past-largest-supply-panics.md) |
| The label import takes 13 MiB | Fixed earlier | [label-route-passes-its-limit](bugs/label-route-passes-its-limit.md) |
| 50 unsigned orders bar `cancel` | Fixed earlier | [waiting-orders-bar-cancellation](bugs/waiting-orders-bar-cancellation.md) |
| A revived swap outlives its replaced ancestor | Fixed earlier | [revived-item-outlives-its-ancestor](bugs/revived-item-outlives-its-ancestor.md) |
| A second `take` previews a new purchase | Fixed earlier | [second-take-previews-new-purchase](bugs/second-take-previews-new-purchase.md) |
| A bare event number misses events | Fixed earlier | [bare-event-number-misses-events](bugs/bare-event-number-misses-events.md) |
| A renewed cancellation has no bound | Fixed earlier | [renewed-cancellation-outcosts-its-offer](bugs/renewed-cancellation-outcosts-its-offer.md) |
| A restore believes a void transfer | Open, not tried again | [restore-believes-lookalike-transfer](bugs/restore-believes-lookalike-transfer.md) |
| Weakened: a cut key was no longer tried in an image that saw the order mined | Mended | `a_disk_image_that_has_seen_the_order_mined_refuses_any_piece_of_its_key` |
| Weakened: `a_key_does_not_pass_a_payment_…` ignores the payee | Already mended | Its `same_coin` case |
| Weakened: old folders' totals and fields, 5 s after a declaration, a second key on one coin, no expected failure for an image's market order | Not mended | changed-checks.md |
| Four restored histories differed in a fee; a restored dropped offer has no `paused`; a pending migration shows twice; a watch-only backup lists a cancelled offer as waiting; `cp -u` opened the replacement | Not tried | |

## Orders

| Suspicion | Outcome | Evidence |
|---|---|---|
| An unpaused quote is missing from a complete book (seeds 9102, 9105) | two bugs that give this are fixed. The rule still fired twice afterwards, for under 5 s, probably for a short pause: see leads.md | [verdict-leaves-sheet-stale](bugs/verdict-leaves-sheet-stale.md), [fork-unlists-bid-on-moved-deposit](bugs/fork-unlists-bid-on-moved-deposit.md) |
| A limit purchase rested without taking a row within its limit (9103) | repeated with three liars; three bugs, fixed. One case remains, over a quote that was paused: see leads.md | [dear-estimate-lets-listing-cross](bugs/dear-estimate-lets-listing-cross.md), [rest-crosses-row-of-refused-swap](bugs/rest-crosses-row-of-refused-swap.md), [verdict-leaves-sheet-stale](bugs/verdict-leaves-sheet-stale.md) |
| One liar may suppress a price warning | bug, fixed; only a unit test of the rule | [first-answer-hides-price-warning](bugs/first-answer-hides-price-warning.md) |
| Rule M38 excuses a reclaimed lot unchecked | rule mended | attempts/record-under-faults.patch |
| Revived items have no `paused` text | bug, fixed | [revived-item-is-silent-while-raced](bugs/revived-item-is-silent-while-raced.md) |
| A watch-only backup lists a cancelled offer as waiting | bug, fixed | [backup-awaits-signer-for-ended-offer](bugs/backup-awaits-signer-for-ended-offer.md) |
| A limit sale skips the wait for the book | true of resumed orders; fixed | [resumed-order-trusts-shortlists](bugs/resumed-order-trusts-shortlists.md) |
| The crossing check ignores quotes that a block has just taken out | fixed earlier | [listing-crosses-restaking-maker](bugs/listing-crosses-restaking-maker.md) |
| An offer is posted if the book is unheard for 15 s | fixed earlier | [unheard-book-lets-listing-cross](bugs/unheard-book-lets-listing-cross.md) |
| After a disk image a limit order read 0 traded | fixed earlier | [disk-image-hides-limit-orders-fills](bugs/disk-image-hides-limit-orders-fills.md) |
| With 50 unsigned orders, `cancel` is refused | fixed earlier | [waiting-orders-bar-cancellation](bugs/waiting-orders-bar-cancellation.md) |
| An added proof cuts a sheet's stake; false tags stop splits | fixed earlier | [added-proof-revives-withdrawn-quote](bugs/added-proof-revives-withdrawn-quote.md), [made-up-tags-stop-merges](bugs/made-up-tags-stop-merges.md) |
| A second `take` previews a new purchase | fixed earlier | [second-take-previews-new-purchase](bugs/second-take-previews-new-purchase.md) |
| A renewed cancellation has no bound | bounded and previewed; a remainder is open | [cheap-offer-is-cancelled-anew-below-usual-rate](bugs/cheap-offer-is-cancelled-anew-below-usual-rate.md) |
| Quotes ended unasked, or read cancelled after a fork | one cause found and fixed; the old items can't be traced | [restart-cancels-returned-quote](bugs/restart-cancels-returned-quote.md) |
| K14: more ties, saved shares | ties built; saved shares rejected | [K14](bugs/K14.md) |
| N32: a longer wait | tried, served 4 of 6, dropped | [N32](bugs/N32.md) |
| N24: try a disputed row first | rejected by argument | [N24](bugs/N24.md) |
| After deep forks offers say for seconds that their cancellation was lost | traced in one load: the lot rested on over 24 unmined transactions, so no cancellation could be relayed; the text was true | the node's log, seed 9102 |
| A newly woken maker is unreachable; a paused taker gets `no_match`; a quote of a disk image stays in another book; a restored offer has no `paused` text after a fork; a list's bump paid 118,000 more; `offered` once disagreed with the outputs | no time | |

## The fleet and the tests

| Suspicion | Outcome | Evidence |
|---|---|---|
| Coin totals come later after a 6-block fork | Bug, fixed | fork-sends-every-wallet-to-a-dissenter |
| The QUIC flood's test fails by chance | Reproduced, fixed in the test | flood-test-fails-under-load |
| `home-fleet-outage` breaks promise 2 with 300 nodes | Undecided: no cores for 300. With 80, every promise held twice, and totals stalled | book-checks-hold-up-searches |
| The door ignores the threads that answer | One case fixed. Calls whose callers have gone are still served | book-checks-hold-up-searches |
| The model's lines never drop | An endless queue remained, and is fixed | modelled-line-queues-callers |
| A block "which nobody mined" | Not reproduced. By reading, the lab does date blocks and replies by different clocks | lab/runner/src/clock.rs |
| `providers_ration_a_new_block_…` misses with 2 seeds of 12 | Passes with its fixed seed. Its set-up is unchanged | lab/model/tests/model.rs |
| The metered test's bound | Not rerun. Its bug file says that the bound is back | network-tests-fail-by-chance |
| The deep-fork test's lost process; the crashed taker's and the filter test on two cores; Wine; the model's kinder processor; a flood starving a member; dials in step; laptops' networks; the `runs` family's depths | Not tried, no time | |

## From tests of the fixes

| Suspicion | Outcome | Evidence |
|---|---|---|
| A fast laptop clock with fast miners pushes the saved least time | A bug, shown with scripted providers. Open: the cure that was built gave a stale answer | [fast-miners-hold-fast-node](bugs/fast-miners-hold-fast-node.md) |
| `sign_order` does not end limit orders for a list of payees | A bug, fixed | [list-leaves-ended-order-running](bugs/list-leaves-ended-order-running.md) |
| The title `Payouts（k）` is accepted | true, fixed | [wide-brackets-hide-a-unit](bugs/wide-brackets-hide-a-unit.md) |
| `amount (KST and/or LTC)` is refused | true, fixed | [and-or-heading-is-refused](bugs/and-or-heading-is-refused.md) |
| The marker for outdated votes has a predictable name | true, fixed | [stranger-takes-votes-marker](bugs/stranger-takes-votes-marker.md) |
| `snapshot gather` forgets an objection | true, fixed | [gather-forgets-objection](bugs/gather-forgets-objection.md) |
