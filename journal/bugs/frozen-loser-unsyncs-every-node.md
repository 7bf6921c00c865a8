# frozen-loser-unsyncs-every-node: one provider that froze on a losing block made every node unsynced

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/noes.rs::a_provider_that_is_frozen_on_a_losing_block_stops_no_node_that_most_of_the_roster_lead`
- **Found by:** a model that tested the core

One of five providers took a block that lost a race, and froze. When the other four were three blocks above the fork, every node was unsynced until the next block.

**Cause.** The dissent held, since the branch led the frozen tip by only 2. But the fork was 3 blocks back, and so too old to show.

**Fix.** A minority's `lacking` dissent cuts nothing once most of the roster have signed the third block beyond the fork. The backers of an invalid branch still need three blocks, and here most of the roster too.
A provider that *rejects* the branch still makes the node refuse until the lead is 3, since that is a conflict.
