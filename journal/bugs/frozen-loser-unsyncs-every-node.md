# frozen-loser-unsyncs-every-node: one provider that froze on a losing block makes every node unsynced

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/noes.rs::a_provider_that_is_frozen_on_a_losing_block_stops_no_node_that_most_of_the_roster_lead`
- **Found by:** a model that tested the core

One of five providers took a block that lost a race, and froze. When the other four were three blocks above the fork, every node was unsynced until the next block.

**Cause.** The dissent held, since the branch led the frozen tip by only 2. But the fork was 3 blocks back, and so too old to show.

**A fix that was undone.** A minority's `lacking` dissent cut nothing once most of the roster had signed the third block beyond the fork. A second reader found that this turned a refusal into a wrong answer.
An honest provider says just the same of an invalid branch whose backers withhold it. Such a branch was then confirmed at a lead of 1, where the promise demands 3. A liar could still cause the stall, by saying `rejected`.

**Fixed** by [certificates and polls](../certificates-and-polls.md), which takes the other side of that trade on purpose. The brake holds a node only on a block that is near, so one provider can't make it unsynced.
The two cases have the same bytes, and a second reader found no third answer. The price is that most of the roster can get an invalid fork of 3 blocks confirmed at a lead of 1, which the third promise now states. An uncertified fork still needs a lead of 3.
