# A review of the fixes for wrong answers and stalls

A model that wrote none of the code under review did this, by reading and by writing tests. It covers the changes since release 5b2e521
to the cross-check, to forks below a release, to the wallet's ring, coverage and orders, to fair shares, to the provider's RPC calls and to the API's server.
It also covers every test and checker rule that was changed or removed. The reviewer wrote the three tightenings below, and the fix for the second finding.

## Findings

Each was shown by a test that failed, and each test is now in the suite. The random faults had found none of them.

| Finding | Cause | Test |
|---|---|---|
| One liar that answered a wake first rolled the ledger back to any old orphan, and a lying majority could at any time | A dissent of any depth holds until its poll or conflict ends, so the orphan became the target | `a_liar_that_answers_first_rolls_no_ledger_back_to_an_old_orphan` |
| After that fix, a deep dissent still sent the ledger back to the block under it | The ledger also goes back to get a view of the block to show | `a_dissent_from_a_deep_block_makes_no_ledger_go_back_while_it_is_unsettled` |
| One provider with its clock set back kept a node synced on blocks 100 minutes old | The median was of the clocks that had answered, and not of the roster | `one_providers_clock_does_not_make_a_drip_of_old_blocks_recent` |
| A live, honest majority lost its say after 3,500 blocks of conflict | Its work was counted from a fork point that had left memory | `a_live_majority_keeps_its_say_after_the_fork_has_left_memory` |
| With most providers gone, one that answered no nonce delayed every block by a round | Each of its statements made the node await all the others again | `a_provider_that_gossips_and_answers_no_nonce_does_not_bring_the_vanished_back_at_each_block` |
| With most providers gone, a liar stopped a node for 9 s in every 3 blocks | It withdrew each dissent just before it would have been overruled | `a_liar_that_withdraws_each_dissent_just_in_time_stops_a_node_only_once` |
| A wallet stated too low a base-coin total, with honest providers | A rescan from inside the blocks that pruning had skipped closed their whole gap | `a_rescan_that_begins_inside_skipped_blocks_does_not_close_their_gap` |
| A total that rested on one liar reported no unheard provider | Pruned providers counted as searched for blocks that they lacked | `pruned_providers_do_not_count_as_heard_on_blocks_that_they_lack` |

Reading found no fault in orders, in fair shares, in the provider or in the API's server. The reviewer wrote no tests for those parts.

The tests of the undo data had never been seen to fail, so the reviewer planted faults. They caught a step too few, a step that is not subtracted, steps
that outlive their release, and wrong depths. They missed a step that is not compared with its pin, which now has a test. Another new test follows a wallet's
totals across a fork below the release, and found no fault. A copy of Litecoin's `consensus.h` confirms that a peg-out matures after 6 blocks.

## Seen by reading, and left

- A restore from too late a height stated too low a base-coin total if the first address was paid on both sides of that height.
  Since ae90dfe every restore searches from the genesis, which rules that out.
- A round starts again, once, if its first answer comes after 5 s. It can so last 10 s from that answer, and not from its start.
- The fee for cancelling a live swap that its maker did not complete is not counted against the order's `max_fee`.
- Referrals are drawn by address, so a network group with 256 addresses gets 256 shares of them.
- The lab's checker does not judge a wallet's base-coin total while any provider is unheard. The audit judges it once one honest provider must have been heard.

## Changed checks

| Change | Verdict |
|---|---|
| Promise 3: a provider counts only 35 s after a partition of 7 s | It follows from not awaiting absent providers, but it was too wide. It excused every node on a side that a provider moved to, even one that had moved with it. **Tightened** to nodes that were really apart from a provider, with a test that the wider rule fails. The tighter rule held on 4,000 `contested`, 1,200 `broad` and 1,200 `long-lead` seeds |
| Promise 3: a dead branch excuses an invalid block, and a lead of 6 does so only without an honest majority | Stricter than before, and as narrow as the rule of 100 blocks and a twentieth |
| Promises 2 and 3: a gag counts from 7 s, blame lasts 10 minutes, a wake has no grace, and a block has a greatest age | All stricter. The rule on age skipped any node whose clock was ever set back, even by 5 s. **Tightened** to allow only that much more |
| A babbler counts as a backer and a false dissenter, and a replaced wallet owes nothing that it once said | Both apply only to new kinds of step. Such a wallet is held to the reference instead |
| Audit: `rosters_only_rise` forgets, at a restart, a roster that was seen only while the disk was full | Sound. The rule is about what the folder had. Within a process, and at the end of a run, it is unchanged |
| Audit: the rules for late restores were replaced | Stricter. Those wallets are now held to the rules for all others, and two excuses are gone |
| Audit: the rules on fills skip calls without a key | As strict. The player gives every real order a key, so only dry runs are skipped |
| Audit: what happens before an upgrade is reported and fails nothing | Sound. Those replies come from the older build |
| Page: `Tab.confirm` takes a title, and waits for an error and not for any alert | Stricter. The receipt must begin with its own title |
| Wallet: the random test accepts an unknown kind | Right during a search, but it also applied at the end. **Tightened** |
| Wallet: `Trader::audit` counts unmined payments, and leaves out refused swaps | Still an exact equality. It follows the balance's new lines |
| Wallet: tests reorder their actions, or expect a refusal, where a payment spent a swap's change | This follows from keeping payments off contested transactions. The crash test now raises and cancels a purchase, and not a payment |
| Wallet: tests of far keys, of late totals and of cancelling a parent were replaced | Each new one expects the right figure or none |
| Protocol: the tests of the roll call, of outlasting and of a lead of 6 were replaced, and two tests allow for the round's deadline | They follow from the one round and from the rule on a majority's dissent |
| Store: a node keeps its own state beside a release on another branch | It follows from the release being a cache. The old outcome is still checked where the release has more work |
| Provider: a visit during a flood of stalled handshakes may be retried | **Weaker**, since the handshakes time out by themselves. The half with silent sockets is unchanged, and `rules/shares.rs` checks shedding and eviction with no clock |
| Node: the tests of callers' places, of room for frames and of a slow service's queue | The mechanisms went. The new tests bound bytes, and `rules/shares.rs` covers places |
| Protocol: the test of a live majority lets a second pass in each step | Needed. As the reviewer wrote it, it failed with or without the fix. It now fails only without |
| Wallet: pruned providers count as unheard, and a copy gives a cancelled offer's fee sooner | Each expects an exact, true figure |
| Protocol: the test of late providers became one of providers that are always slow | Stricter. They now keep their vote before they dissent, too |
| Protocol: the bench of deep forks gives up on a loop sooner | As strict. Two of its tests were changed before their first commit, so only their present form could be judged |
| Wallet: `Trader::list` mines first if a swap holds up its coins | It follows from keeping payments off contested transactions |
| `wallet-copies.toml` reorganises 8 blocks, and not 4 | Harder. Its payments used to be mined again, and are now removed |
| The model's four pinned seeds, and five planted faults | The seeds play the same steps as on 5b2e521. The patches changed only to apply to the new code |

## A second review of changed checks

Another model, which wrote none of the code or the tests, judged the changes from 4351034 to 97a777f, and the first reviewer's own.
It only read them. It ran no test, so it has not seen any of them fail.

### Weaker

| Change | What is no longer checked |
|---|---|
| Audit: `complete_histories_are_whole` skips a history that gives `incomplete_from` while the node has no honest provider | The reason is promise 1's first limit, and **the excuse is wider than that**. It skips the whole history, also of an original wallet, also when no liar answers, and also for items that the wallet had listed before. Any trouble of the honest providers in the last 55 s sets it off. `final_transfers_are_listed` still covers final token transfers. The rule should excuse only items that this wallet has never listed |
| Audit: the crowd act has a block every 63 s, and not every 4.5 s | **The workload is easier**, and it was changed after it failed. The reason holds: the act shrank the line and sped up the chain at once, and 63 s is the real pace. But the crowd now meets one empty block, where it met about 22. Only the model's `crowd` family tests a crowd under several blocks. The act can still fail, as it did once providers spoke QUIC |
| Audit: `unknown_figures_have_reasons` reads the history's `unknown`, and not the wallet's `gaps` | It now judges every reply, also those around a restart. But the wallet sets that field whenever an item has no token amount, so **for token amounts the rule can hardly fail**. Only two tests in `restoring.rs` still check that `gaps` names them |
| Wallet: `sums` reads an empty `tokens` cell as 0, where it used to panic | It follows the CSV's documented last row. That row is the ledger's total less the known rows, so **with one amount unknown the token column sums by construction**, here and in the audit's `exports_add_up`. `sums` also accepts an empty cell from a wallet that should know the amount. `Truth::check_searched` still compares each known amount with the truth |

### As strict, or narrowly derived

| Change | Verdict |
|---|---|
| Promise 4: a snapshot on another fork shows that the node has left the first | It follows from the stated exception for a move, and it is narrower than the rule for a reply, since the first fork must not be the only best one. Its test has both edges |
| Promise 3: the 35 s go only to a node that was apart from a provider (38f9879) | Stricter: the new allowance is the lesser of the old one and the reunion's. It counts a reunion with any provider, even a liar, which is slightly wider than the promise |
| Promise 2: an old tip is excused only by as much as the clock was set back (81902d5) | Stricter, with a test on each side of the limit. The allowance outlasts the clock's repair, as the promise says |
| The test of a deep dissent (70002cb) | It is new, and no other test changed. It checks the ledger's height once a second, so it would miss a rollback that is replayed in between |
| A babbler counts as a backer and a false dissenter | It follows from a babbler signing anything. It is counted so even if its plot never backs a block, but the families keep babblers a minority, save for one spell in 15% of `babble`'s seeds |
| `babble` buries the measured block under two more | It follows from promise 2's lag of 2. The new statements could also end a stall, so the family's last start is not one that "nothing follows", as its comment says. `lone-babbler` covers that case |
| A replaced wallet is not held to its earlier swaps and receipts | Sound, since those files are gone. The flag is never set again, so what the new wallet acknowledges is not checked against later crashes either. Its totals and history are still held to the reference |
| `may_pass_on_statements` counts nodes behind mapping and punchable routers | It follows from their relaying now, and the standard world is unchanged. It goes by the router, and not by whether the node has become a relay, as it did before |
| `introducers` keeps node 0 honest | Stricter. Only honest nodes' waits are measured, so a seed with none would test less |
| `joining.rs` gives each relay a network of its own | Needed, or the limit of three to a group would bound the dials in place of the rule under test. The assertions are unchanged |
| `reach.rs`: a new relay tells its peers, and does not join them again | The behaviour changed. The test asserts the new message, the announcement and the exact set of closed connections |
| `swarm.rs`: a takeover asks for the whole stripe within 150 ms, and cancels each slice as its copy comes | It follows from the scheduler's one rule, and the assertions are exact. The exception for a relay that owes few slices went with its code; one that keeps delivering is now tested |
| `catching_up.rs`: a second copy waits for an idle line, and windows are in bytes | As strict for the new rules. The test of a cancelled bundle that comes late was removed, since nothing is cancelled before a good copy. `lines.rs` checks that a full line asks for nothing twice, and a refused bundle has its own test |
| `line/spike.rs` and the flow's tests use the product's datagrams | Stricter: the main table has no allowed miss now. The mobile test pins one miss of 27% as expected, which `docs/lab/model.md` states |
| `at_home_a_wait_and_its_bytes_include_the_wallets_search` | It is new, and replaces the assertion that wallets go unmeasured. It compares only the wait for a block and the bytes of filters, so nothing shows that a return's wait includes a lookup. Only its committed form could be judged |
| Wallet: late restores are now made by a pruned provider, and `Trader::sync` runs the real `Searcher` | As strict. A restore has no height any more, and the same gaps are tested. The random test lost its rescue by a rescan, and a restore with too late a height must now be whole |
| Provider: the tests of filters rescan 16 blocks, and count filters with hashes | As strict. Longer spans use lookups, and the counts are exact |
| Page: the restore no longer types a height | The field is gone |
| Audit: a restored wallet owes no transfer from pruned blocks | Narrow. The history must name the pruning, every provider must have pruned the block, and each edge has a test |
| Audit: `_offers` leaves out a seller's item with unknown amounts | As strict. Such an item gave nothing to compare with, and it hid the original's |
| Audit: the merchant is paid as it goes, and a sleeping laptop loses its datagrams | Harder. The first now leaves the ring, and the second keeps a wake stale over QUIC |
| The planted endless patience lifts both limits on silence | Needed, or the new limit would hide the planted fault |
| Wallet: `Trader::audit` expects no half-signed swap that spends from a refused one (c2119e2, read after the rest) | Narrow. Such a swap can't be mined without its parent. The equality is still exact, it leaves out only direct children, and the failing case is pinned |

## A third review of changed checks

A third model judged the changes from 033c291 to d4439f2, none of which it wrote. It read every changed or removed assertion, limit and checker rule, and ran tests only where a row says so.

### Weaker, or not true

| Change | Verdict |
|---|---|
| Store: a new `TABLE_HASH` in `tables_and_releases_keep_the_bytes_of_version_1` (78e6a21) | **The test was right to fail**: the bytes had changed and the version had not. Release 5b2e521 would have read such a table, passed over the note that it rests on run proofs, and dropped that at its next merge. **Mended**: a node's own tables have version 2. Releases keep their pin, and a test, which was run, opens two tables of the old format and merges them with new ones. The reviewer wrote this change, and nobody else has judged it |
| Wallet: a refusal moved from `Unsafe` to `WrongState` (3bc7e90) | Nothing more is signed, but the random test's ban on `Unsafe` lost cases. The new error was given for any unconfirmed ancestor with a stranger's input, and not only for one that a reorganisation removed, as its message says. A narrower test passed the pinned cases and 256 random histories, so no fault was found behind it. **Tightened** in 3e0c04b |
| Lab: a right coin total ends a wait while a provider is unheard (fa22190) | It meets the definition of *ready*: the node is synced, and the reply has both figures at that block. No promise is judged less strictly. But waits are **shorter than under the old rule**, so figures from before it can't be compared. And a wrong total with an unheard provider is still excused, even when an honest one was heard, so "every answer is checked" does not cover it |
| Provider: the tests of filters give providers one place, and pay until the cheating relay is asked (29403ec) | Every payment must still be found exactly, and a block must now cost one question and not two. **The setting is easier**, since leaves can ask only the relay. No socket test now shows that a leaf with a provider's place spares that provider. The new `annexes.rs` checks forging and silence with no clock |
| Wallet: `a_quote_comes_back_…` lost the case of a last fill that is only refused (5321c8f) | The reviewer ran that case, and it fails. The behaviour changed on purpose, and the manual says so: such a quote returns once the fill is conflicted or being cancelled. **That case has no direct successor** |
| Store: the test of unread damage flips bytes only in a release, and accepts that no snapshot is made (63b67ce) | **Narrower**, since it no longer damages the node's own files. Its author says that the old form passed without the fix |

### As strict, or narrowly derived

| Change | Verdict |
|---|---|
| Wallet: `Trader::audit` leaves out the fee of a child of a refused swap (3bc7e90) | Narrow. That child can't be mined, only direct children are left out, and the equality is still exact |
| Page: the double click buys an offer of its own (4159316) | As strict. No assertion changed |
| Provider: the flood of silent callers begins once the host is current (db31430) | The flood and the limits are unchanged. A flood during a host's start was tested only by chance, and now is not |
| Proof: `a_false_gate_is_refused` expects `Rows` (9600f7f) | As strict. The first round now shows the false sum, and a new test covers the prover that denies it. The reviewer removed each of the two checks, and its test failed |
| Proof: the sumcheck cases of `a_changed_proof_is_refused` became two tests | Stricter. Every value of every round is changed, and each sumcheck gets a round more and a round fewer. The claimed sum is no longer sent |
| Runs: `a_few_bytes_cannot_grow_past_a_block` allows 60,000 bytes, and not 20,000 (08e319d) | As strict. That bound only shows that the input is small, and padding now lengthens it. The three verdicts are unchanged |
| Liars: 1,200 plots of babble, and not 300 (46c944b) | Sound. It asks that each kind can be said, and every message is still checked. It is a fixed sample, so a change of draws could miss a rare kind again |
| Market: a leaf receives `BEST_LISTINGS` fewer in bulk, and its interest lapses by time | As strict. Those rows come in another note, and the whole book is still required |
| Market and wallet: a share outlives its quote's withdrawal, swaps build on unconfirmed change, and an offer may rest on a purchase (b2dc782) | The behaviour changed. Each replaced test has a successor with exact figures. Tests over sockets set `--fee-budget 0` to keep theirs, so only the example maker's covers the default split |
| Protocol: a relay asks for no stripe only once it has the header (1672640) | The behaviour changed, and the other two cases are as they were |
| Lab: `Wallets::LeftOut` is gone; greetings may take 10 s, and not 8 | Stricter, and the seed that needed the longer greeting is pinned |
| Page, operator and router tests | Stricter. Each only gained assertions |
| Wallet: `Trader::audit` leaves out an unmined rival that other software signed (5321c8f) | Narrow. The test names each such txid, and the equality is still exact |
| `home-weeks-away` gives up after 2,800 s, and not 750 (7f54837) | Sound. Every limit on waits is unchanged, and the old time was below the mobile one |
| Promise 4 forgets a node's snapshots once it has gone back below its proofs | It follows from removing them. The checker takes the node's word that it had cause |
| Wallet: the search does not await a provider that is silent, late or far behind | Such a provider is still searched up to the last block that it signed, and the total counts it as unheard. Liars can't give it that standing by their word. It must miss a round, or trail for 15 s or more. Promise 1's limit gives the waits of 5 s and 1.5 s, and not that there is then no further wait |
| Promise 4: the model compares no ledger hash at a restart while proofs are unconfirmed | Narrow. The block is still checked, the node shows no such ledger, and promise 1 judges every later balance |
| Real runs: three tests of the home world give `--proofs off` | The workload is as before, since a real proof takes minutes. So they don't cover the default |
| Model: `loss_costs_a_catch_up_over_tcp_little` is held to proofs off | Its workload and limit are as before, but **the default misses that limit**, as [the journal](run-transfer.md#what-each-change-gains) says. The reviewer added that proofs must shorten the lossy wait |
| Protocol: the test of a node that is cut off in a dispute | It passed without its rule. **Tightened** by the reviewer, and seen to fail |
| Audit: an offer may rest on a replaceable transaction (707bbac) | It follows from the manual. Payments and reattachments are held as before, and a new rule requires that a lost offer costs nothing |
| Audit: a restored wallet may search anew after it has signed (707bbac) | Narrow. The reading before must name a pruning gap, and no order may begin once the search is seen. An order between those two readings is not judged |
| Audit: `events_tell_the_history` reads a reply at event 0 (707bbac) | Stricter. Such a reply is now compared with an empty list of events |

## A fourth review of changed checks

A fourth model judged the later changes, and those that the third had left. It wrote none of them. It only read them, so **it has seen no test fail**.

### Weaker, or hiding a fault

| Change | Verdict |
|---|---|
| Wallet: `liars_hide_no_deposit_by_passing_on_the_honest_lag_…` let the honest provider lag for up to 3 s (5163445) | **It stopped one step short of a fault.** A statement of lag that was signed 3.5 s after the block cancelled the visit. If most providers lied and relays withheld what the honest one signed next, the total lacked the deposit until the node sent that provider a nonce, 15 s later. Promise 1 gives such a provider 5 s, counted from the liars' lead. **Reverted** in 061cc2c, which leaves the protocol and the search exactly as they were before |
| Wallet: `the_annex_of_a_replaced_block_…` | **It read its deposit from the bundle**, as the test of two liars did, so a misread annex would not have changed its total. **Tightened** in 061cc2c. The other tests of hidden deposits skip the bundle or pay by a plain transaction |
| Lab: every deposit comes from the faucet | Those are marked, so in the model and in real lab runs liars can hide one only from a wallet that has not replayed its block. The audit and the provider's tests do pay by plain transactions |
| Model: `a_slow_line_is_not_flooded_with_tcp_flows` became a unit test in `flows.rs` (543fc9e) | The new test checks the gate on both sides, which its author says the old one did not. But **nothing now bounds the wait and the bytes over TCP on a line of 1 Mbit/s**, and the same commit widened the gate from two round trips to four |
| Wallet: `Trader::audit` leaves out an unmined item with no known fee (b2dc782) | The equality is still exact, but the excuse is **wider than its reason**. It goes by what the wallet says, and not by who signed. The later excuse for a rival names each txid |
| Market: four of six slow takers are served | It replaces no test, but **it pins a limit**. A maker with one output and no fee budget serves slow takers in turn, and two give up although the quote has room. They pay nothing |

### As strict, or narrowly derived

| Change | Verdict |
|---|---|
| Wallet: a quote that has ended gives no more shares, where it used to sign nothing more | The behaviour changed, and the manual says so. Both `withdraw` and `cancel` wait for open swaps, and the market's tests check the end of that wait and both edges of a firm's life. No test has a firm open while its quote expires |
| Market: the tests of an altered share, of a taker that never signs, and of a sale from one output | As strict. A taker now returns a ticket and no share. The flood has four cases with exact amounts, and each planned sale is also rehearsed |
| A sale is refused at 1,051 tokens, and not at 1,050 or 1,001 | As strict. Unconfirmed tokens can now be swapped, and `orders.rs` checks both sides of the new edge |
| Wallet: a lost cancellation stays `cancelling`, and an item on a removed deposit can be cancelled | The first is stricter, since no event may reopen the item. The second keeps the refusal to speed up, and the exact holdings |
| Tests over sockets give `--fee-budget 0` | Their figures are unchanged. The example maker's test subtracts the fees that its wallet reports, and does not bound them. The test of a taker's crash is stricter, since it allows one block |
| The crowd test asks litecoind for its tip one call at a time | Sound. Only the test's own question waits, and the orders still go out together |
| `home-weeks-away` gives up after 2,800 s | The limits on p99 are unchanged. The time holds for every line, so the slowest 1% on fibre may now take that long too |
| Model: the two slow lines in `shares.rs` (4dfb8d4) | They are new, and only their committed form could be judged. The slower line has a tenth of the other's transactions, so it tests the headers alone |
| Fault trials have eras of one or two spans | Harder, since short histories now have old eras. The seeds draw as before. No trial has eras of the default size |
| Audit: `Upgraded` may name one host (707bbac) | Narrow. It is recorded only if that host ran the older build, after that process was killed and before the new one starts |
| Audit: `fees_keep_to_the_preview` dates a check by the order (ee1cdeb) | Narrow. It newly excuses only orders that the older build placed |
| Audit: `backups_revive_no_quotes` accepts an item that carries on a quote | It follows from the manual, and a forgery tests it. As before, a quote counts as posted since the restore if any acknowledged order named it, even the repeat of an older key |
| Audit: the rules on previews and on recent prices pass over what a repeat returns | Narrow. The history must have listed the item before the order was first sent, and prices and amounts are still compared. Neither excuse has a test. Such a maker also counts as quoting from the start, so `no_fee_is_paid_for_nothing` may skip a few more orders |
| Promise 2 asks a starting node only for blocks that its providers had signed (4ef3ba7) | The promise is narrower, and that commit changed no checker |

### Product changes that were read

- **Tables of version 2 (6dfd2df).** The reader takes version 1 for both kinds of table, and a missing trail reads as no proofs. A test opens and merges tables that release 5b2e521 wrote, and releases keep their pin. No fault was found.
- **A long catch-up on a slow line (4dfb8d4).** A late batch of headers is taken once for each time-out, must extend the target, and is checked like any other. A node that is far behind still calls on providers when its blocks stop coming. No fault was found.
- **A maker's full chain (a7f1079).** It only adds tests. A maker that says that a share has lapsed now keeps the taker's signature 3 s longer before the cancellation. The test of a full chain gives the providers' refusal by hand.

## A fifth review of changed checks

A fifth model read four late changes. It wrote none of them, ran nothing, and saw no record of the failing runs.

| Change | Verdict |
|---|---|
| Wallet: `Trader::audit` leaves out an overtaken swap, and whatever rests on a refused one (dea27b7) | Sound. The old sum missed two rules of the wallet: the newest accepted rival leads, and a child loses with any ancestor. The equality is still exact, and the totals are still held to the chain. The first excuse is a little wider than its comment. Any shared input counts, and so does a later swap that has since died |
| Lab: promise 5 takes no offer's opening for a swap (9f87ad6) | Promise 5 was not broken, since an opening is no swap, and sales are judged as before. But **it hides a small fault of the API**. `txid` is documented as the transaction that completes or cancels an item, and "an offer has none until then". The old check relied on that. An offer that stops with another item's cancellation names its opening, and so does a conflicted one. The wallet or that sentence should change. The excuse also holds in every state, even `final`. The return to `signed` is true, since the cancellation was another item's and lost |
| Audit: the older build's answers, and the fees of its orders, don't count against the new build (707bbac, ee1cdeb) | Sound for answers. The excuse ends at each host's own upgrade, and what it covers is still counted apart. For fees it leaves **a small gap**: if the new build cancels a swap that the older one placed, that fee is excused too. Runs with no upgrade are as strict |
| Audit: `only_spent_remainders_stay_unknown` needs an earlier confirmed balance (c99705b) | Sound. The rule is about a synced wallet, and a later balance can't show that it was one. Only histories from before a wallet's first balance are newly excused, and a test covers that |
