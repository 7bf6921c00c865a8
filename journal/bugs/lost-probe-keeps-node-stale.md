# lost-probe-keeps-node-stale: A lost probe of a busy provider keeps a node synced and stale for up to 25 s

- **State:** open
- **Test:** `crates/protocol/tests/rules/questions.rs::a_lost_probe_of_a_busy_provider_keeps_no_node_on_a_stale_block_for_20_s`, `crates/protocol/tests/rules/questions.rs::a_lost_probe_keeps_no_node_on_a_stale_block_for_20_s`
- **Found by:** a model that read the fleet's turns

A node's relays pass on only frozen providers, and its probe of the one honest provider is lost. That provider is 6 blocks ahead, takes calls by TCP, and last signed that it was busy.
The node stays synced on its old block for longer than the 20 s that [the check](../../docs/lab/checks.md#2-a-node-is-current-or-says-that-it-is-not) of promise 2 allows. Its balances are true for that block.

**Cause.** The probe leaves after 15 to 17 s of silence, and a busy provider is dialled 8 s after it, in place of 1 s. The frozen providers keep the node synced meanwhile.
[Turns](../turns.md) first gave every provider of a large network that late dial, which took 23 s against 16. That part is fixed, and was in no release.

**Why the rest is open.** A busy provider loses probes because its line is full, and a fleet's early dials would keep it so. Either its probe must leave sooner, or the promise must state the longer time.
