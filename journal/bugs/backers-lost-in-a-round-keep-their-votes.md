# backers-lost-in-a-round-keep-their-votes: a node that was split off early in a round showed an invalid block

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/splits.rs::backers_that_are_lost_before_a_round_calls_do_not_outvote_the_provider_in_reach`, `crates/protocol/tests/rules/splits.rs::no_split_early_in_a_block_round_lets_lost_backers_win`, `crates/protocol/tests/rules/splits.rs::no_split_early_in_a_dissent_round_lets_lost_backers_win`, `crates/protocol/tests/rules/splits.rs::no_split_after_a_block_round_lets_lost_backers_win`, `lab/model/tests/model.rs::backers_that_are_lost_early_in_a_round_do_not_outvote_the_provider_in_reach`
- **Found by:** seed 841000123 of `contested`; it has not been shown on real nodes

Three of seven providers signed an invalid branch, and a node opened a round about it. After 1.2 s a partition left the node with one honest provider. At the round's deadline the node confirmed the invalid tip.

**Cause, from the trace.** The round called the four honest providers at 3 s. The one in reach answered, which started the deadline, and later took the test of the line. So the other three were absent.
The backers were just as far away, but had answered by signing the block, and won by three to one. Monitors, discounted dissents and the back-off of dials were suspected, and played no part.
[An earlier fix](lost-backers-outvote-the-one-heard.md) covered only backers that are lost before the round opens.

**Fix.** Only a round's [witnesses](../votes.md#only-witnesses-outvote-the-absent) count against those that miss it.

**What remains.** Backers that are lost after they have been heard during the calls still count, as in [K11](K11.md). The others had been called by then, and were slower.
