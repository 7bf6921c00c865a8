# lost-backers-outvote-the-one-heard: a node that was cut off just after its start showed an invalid block

- **State:** fixed
- **Test:** `lab/model/tests/model.rs::backers_that_a_starting_node_has_lost_do_not_outvote_the_provider_that_it_hears`
- **Found by:** seed 9600450 of `long-lead`; it has not been shown on real nodes

Two of five providers backed an invalid branch. A node started, and heard both of them and two honest ones. After 6.6 s it was cut off from all four, and heard only the fifth, which was honest. At 18 s it confirmed the invalid tip.

**Cause, from the trace and the code.** The two honest ones missed a round and so [lost their votes](../votes.md). The backers were as far out of reach, but still counted as heard, and won by two to one.
So this is not [K11](K11.md), in which the backers do answer.

**Fix.** A round about a block took any earlier signature of it for an answer. It now takes only one from the last 3 s before it opened, so backers that were lost earlier miss the round too. Ones that were lost later still counted, which was [a further bug](backers-lost-in-a-round-keep-their-votes.md).

Taking no earlier signature at all also passed the seed. It lost because the signature that opens a round would never answer it, so every node could end up calling that provider.

With 300 modelled nodes, `providers-gone` and `providers-vanish` had the same waits before and after the fix.
