# lost-backers-outvote-the-one-heard: a node that is cut off just after its start can show an invalid block

- **State:** open
- **Test:** `lab/model/tests/model.rs::backers_that_a_starting_node_has_lost_do_not_outvote_the_provider_that_it_hears`
- **Found by:** seed 9600450 of `long-lead`; it has not been shown on real nodes

Two of five providers backed an invalid branch. A node started, and heard both of them and two honest ones. After 6.6 s it was cut off from all four, and heard only the fifth, which was honest. At 18 s it confirmed the invalid tip.

**Cause, from the trace and the code.** The two honest ones missed a round and so [lost their votes](../votes.md). The backers were as far out of reach, but still counted as heard, and won by two to one.
So this is not [K11](K11.md), in which the backers do answer.

**What is left to try.** A round that takes votes away could also require a fresh answer from each backer.
