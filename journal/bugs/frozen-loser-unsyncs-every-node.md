# frozen-loser-unsyncs-every-node: one provider that froze on a losing block makes every node unsynced

- **State:** open
- **Test:** `crates/protocol/tests/rules/noes.rs::a_provider_that_is_frozen_on_a_losing_block_stops_no_node_that_most_of_the_roster_lead`
- **Found by:** a model that tested the core

One of five providers took a block that lost a race, and froze. When the other four were three blocks above the fork, every node was unsynced until the next block.

**Cause.** The dissent held, since the branch led the frozen tip by only 2. But the fork was 3 blocks back, and so too old to show.

**A fix that was undone.** A minority's `lacking` dissent cut nothing once most of the roster had signed the third block beyond the fork. A second reader found that this turned a refusal into a wrong answer.
An honest provider says just the same of an invalid branch whose backers withhold it. Such a branch was then confirmed at a lead of 1, where the promise demands 3. A liar could still cause the stall, by saying `rejected`.

**Why it stays.** `one_dissent_keeps_a_node_off_a_long_branch_that_leads_by_two_or_less` gives the node the same bytes, and needs the opposite answer. No block is both undisputed and within 2 of each side's tip, so the node refuses until the lead is 3.

## Second reading

The argument holds. Tried: showing the fork point, which is 3 blocks old, and the dissenter's tip, which has won no vote. Fetching the branch shows that it can be had, but not that it is valid. The promise to sync and the hold of one dissent contradict each other here.

It stays open although no fix is known, since it breaks a promise.
