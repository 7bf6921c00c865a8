# lost-probe-keeps-node-stale: A lost probe of a busy provider keeps a node synced and stale for up to 25 s

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/questions.rs::a_lost_probe_of_a_busy_provider_keeps_no_node_on_a_stale_block_for_20_s`, `crates/protocol/tests/rules/questions.rs::a_lost_probe_keeps_no_node_on_a_stale_block_for_20_s`, `crates/protocol/tests/rules/questions.rs::a_cookie_for_a_probe_keeps_no_node_on_a_stale_block_for_20_s`, `crates/protocol/tests/rules/questions.rs::a_heartbeat_that_spares_a_dial_keeps_no_node_on_a_stale_block_for_20_s`
- **Found by:** a model that read the fleet's turns

A node's relays pass on only frozen providers, and its probe of the one honest provider is lost. That provider is 6 blocks ahead, takes calls by TCP, and last signed that it was busy.
The node stays synced on its old block for longer than the 20 s that [the check](../../docs/lab/checks.md#2-a-node-is-current-or-says-that-it-is-not) of promise 2 allows. Its balances are true for that block.

**Cause.** The probe leaves after 15 to 17 s of silence, and a busy provider is dialled 8 s after it, in place of 1 s. The frozen providers keep the node synced meanwhile.
[Turns](../turns.md) first gave every provider of a large network that late dial, which took 23 s against 16. That part is fixed, and was in no release.

There were two more ways to the same end. A cookie for any probe also put the dial off to 8 s. And if a relay passed on a held-back heartbeat just after a probe, the dial was dropped, but the next probe still waited 8 to 16 s.

**Fix.** A busy provider's probe leaves after 13 to 15 s, and is repeated once, 1 to 2 s later. Its dial follows after 3 s, which is 16 to 18 s into the silence, as for any provider. A cookie no longer puts off a probe's dial, and a probe whose dial is dropped earns a rest of only 1 s.

| Option | Why it lost |
|---|---|
| Keep the 8 s, and probe 7 s sooner | That is before the heartbeat is due, so every node would probe a busy provider all the time |
| Read unsynced until the late dial has ended | One liar could sign `busy`, fall silent, and unsync every node for seconds, again and again |
| Dial after 1 s, as for any provider | It keeps the bound, and gives a full line no second chance by datagram |

**The price.** A node that loses both datagrams dials a full line 7 s sooner than it did, and before the next heartbeat could spare that. Nobody has measured this on a fleet.

**Not covered.** No probe leaves while a poll's question awaits the same provider, and a cookie puts that question's dial off to 8 s. By reading, a poll that opens over 10 s into a silence, and loses its retry and its repeats, still dials late. No test shows it.
