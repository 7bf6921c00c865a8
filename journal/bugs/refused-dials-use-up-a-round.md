# refused-dials-use-up-a-round: a firewall that refuses dials for a few seconds lets an invalid block be shown

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/outages.rs::a_round_does_not_count_the_time_in_which_the_nodes_own_firewall_refuses_dials`, `crates/protocol/tests/rules/outages.rs::a_liar_that_hangs_does_not_hide_a_firewall_that_refuses_dials`, `crates/protocol/tests/rules/outages.rs::no_short_outage_in_a_round_lets_a_minority_carry_a_block`
- **Found by:** a model that put 3,000 random outages into rounds

Two of five providers back an invalid block, and no relay brings the statements of the other three. The node's own network refuses new connections from 2 s into the round until 9 s, and passes the open ones.
The node shows the block after 10 s. If a dial takes 2 s, an outage of 3 s is enough.

**Cause.** The test of the line was refused too, but only a local error stopped the round's clock. The failed visits were not made again until the last call, 1.5 s before the deadline.
And while one visit still hung, the line was not tested at all.

**Fix.** A failed test stops the clock until a new connection works, for 30 s at most. Any failed visit leads to a test.
Counting a refused test as a cut line was not enough, because statements over open connections used up the round's three restarts. The same had held for a test that failed with a local error.
The first fix could test the line on the missing provider itself, which tripled the calls to one that sheds its callers. The test of that limit caught it.
