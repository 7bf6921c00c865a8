# K9: a slow honest provider has no say at a start after 10 s, or 1.5 s if most of the roster agree

- **State:** no fix possible
- **Test:** `crates/protocol/tests/rules/rounds.rs::a_stale_majority_does_not_end_the_round_of_a_start_or_a_wake`, `crates/protocol/tests/rules/rounds.rs::a_visit_that_was_lost_in_an_outage_does_not_let_a_stale_majority_end_the_round_after_it`, `crates/protocol/tests/rules/rounds.rs::a_node_that_starts_waits_for_the_one_honest_provider_however_slow`
- **Found by:** a model that read the project's journal and docs

**Fixed.** A round ended after 1.5 s if most of the roster agreed, so a stale majority shut out an honest provider that was a little slower. That limit is gone, and a round now waits for every visit that is still open.
After an outage, the failure of a visit that was lost in that outage also let the round end. Only visits of the round itself count now.
The real dialler also gave up after 5 s, where the model waited 8 s. Both now use one limit, which `a_silent_provider_has_the_eight_seconds_that_a_round_gives_it` in `crates/node/src/net/dial/mod.rs` tests.
A provider that missed a round used to have no say on later blocks either: see [N4](N4.md).

**The cost.** One provider that hangs, drops packets or signs a block without giving its header now delays every start and wake by 8 to 10 s, where it took 1.5 s. One that refuses calls delays none.
With one of 14 paused, 100 modelled nodes started in 8.0 s, against 1.5 s for release 7457b59. With that one killed they took 0.3 s.

**What remains** is a provider that can't be dialled in 8 s, or does not answer in 10 s. Take any wait. In one world the providers that have answered are honest, and the missing one is dead or is a liar that stalls.
In the other they are stale, and the missing one is honest and answers just after that wait. Until then the node has the same bytes in both.
The brief requires it to be synced in the first, and one bad source must not stop it. So every finite wait has this fault.

The node does use what it can know: a relayed statement of a higher block moves its target, and it corrects itself as soon as the slow provider answers.
It also [believes no minority](stale-minority-is-believed.md) that lacks a block of its own, that admits to lacking one, or that the monitors call behind. Overload makes such a minority ordinary, and a real run met one.
The fault therefore needs a stale majority, or a minority against which the node has no such evidence in time. The last test named above is the expected failure.

## With monitors

A node could wait longer while only a minority have answered and the monitors call the rest healthy. Liars can answer the monitors and stall the nodes, and so can a firewall, so that wait must end too.
That only moves the line: the two worlds above then part at 20 s or a minute instead of 10 s, and every start behind such a firewall pays for it. It was not built.
Monitors already give the evidence that needs no wait: they call a stale minority behind, and pass on their own full nodes' headers.

A second reader refuted one part: a frozen liar no longer escapes the monitors by rejecting a block. Their word still does not count against most of the roster, or two false monitors would stop every start while one provider is down.
