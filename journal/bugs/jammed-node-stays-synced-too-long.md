# jammed-node-stays-synced-too-long: in a jammed fleet, a few nodes say that they are synced at a stale block

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/late_words.rs::a_frozen_providers_word_keeps_no_node_synced_after_the_others_fall_silent`, `crates/protocol/tests/rules/late_words.rs::no_delays_or_stalls_keep_a_node_synced_for_19_s_after_the_news`, `crates/protocol/tests/rules/questions.rs::an_answer_from_an_old_briefing_vouches_only_for_that_briefings_time`
- **Found by:** [200,000 real nodes](../scale.md#two-hundred-thousand-nodes-again) on saturated machines

During [the jam](late-heartbeats-jam-the-fleet.md), 48 nodes each gave a confirmed balance at a block that was over 2 from the best chain, later than the 20 s that promise 2's check allows for news. Each balance was right for its block.

| After | Nodes | The latest such reply |
|---|---|---|
| The reorganisation of 6 blocks | 18 | 32 s later |
| Five blocks at once | 30 | 44 s later |

**A wrong guess.** We blamed heartbeats that waited at starved relays and then counted from their arrival. But a node has always dated them by the provider's signed clock.
`a_relay_that_falls_ever_further_behind_keeps_no_node_synced` passes on the old code.

**Cause.** A node was synced if some current provider had signed in the last 19 s, and some current provider was not known to be stale. Those could be two providers, and one stays current for 45 s after its last word.
So the scenario's frozen provider could give the recent word, and an honest one that had long been silent the sound one. That ends after 45 s, which fits the run's 44.

The frozen provider is usually `behind`. But a stall or a wake gives it a new grace, which lasts until it has signed twice, 4 s apart. Starved nodes stall often, and in a jam they hear it seldom.
The first test stays synced for 39 s on the old code. The run's records don't say whom those 48 nodes heard, so we have not shown that each had this cause.

A second one was found by reading. A provider whose machine hangs answers a block's poll from a briefing of up to 8 s before, and that answer vouched from the time of the question, for 27 s in all.

**Fix.** One function now gives the time until which the providers are believed, and only words that are not stale go into it. A word vouches from the time that it bears.
A provider that trails the shown block by 3 is stale too, which matters while most of the roster are down. The fix sends nothing.

**The bound.** A synced node has a statement of the last 19 s, at a tip whose header it has, from a current provider that is not known to be stale. Or it has such statements from most of the roster, all near its target.
No delay at a relay, on a line or in the node's own queues adds to that. These can:

- The provider's tip is as old as its full node's last answer, which is usually 1 s. It signs for 8 s after that answer, which may itself have taken 8 s.
- A provider's clock that runs faster than the node's makes a late word seem newer, by the drift since their last nonce. At 5 s that counts as a leap.
- A provider that freezes at the node's own block is not known to be stale. That is [K10](K10.md).

**The cost.** A node that hears only a provider which lacks a block of the majority's is unsynced after 19 s, where it took 45 s.

**Checks.** On 4f45b783, 50,000 fresh drawn splits passed, half of them with UDP, and so did 1,150 fresh runs of all families of `lab faults`. On f109b564, which adds rests, so did 1,350 runs of nine families that press the vote.
