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

- A restore from too late a height states too low a base-coin total if the first address was paid on both sides of that height. The manual says so.
  Only a search from the genesis would rule it out.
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
