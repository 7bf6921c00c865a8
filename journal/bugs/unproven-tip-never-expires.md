# unproven-tip-never-expires: dissenters that name a made-up tip and vanish stop a node for good

- **State:** open
- **Test:** `crates/protocol/tests/rules/noes.rs::half_of_the_roster_do_not_stop_a_node_for_good_with_one_statement_each`
- **Found by:** a model that tried to refute the new rule

Seven of 14 providers each signed one statement, which dissented from a valid block and named a tip that does not exist. They then fell silent. Beside seven honest providers, the node was still in `conflict` 1,300 blocks later.
Release 0.6.0 recovers in the same test. It takes as many such dissenters as there are backers in reach, and ends only when the maintainer drops them or most of the roster back the block.

**Cause.** A no expires when its side is dead. The side of an unproven tip is unknown, and counts as dead only while its provider answers calls. [The design](../certificates-and-polls.md#what-was-given-up) chose that, and promise 2 states it.

**Why it is no limit.** The argument was that such a side may be of any length, so that no lead tells a liar from an honest provider behind a split. That holds for a silent provider with a proved tip too, whose chain may have grown unseen, and its no expires at a lead of 102.
So the wait is a choice, and lying providers gain by it: to stop a node for good, they need only stop answering.

The statement gives its tip's height. A cure could let such a no expire at a fixed lead over the block that it names, longer than 102 if need be. It would have to keep [a dissent in a long catch-up](catch-up-drops-heard-dissents.md) standing.
