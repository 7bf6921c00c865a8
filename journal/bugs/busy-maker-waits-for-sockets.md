# busy-maker-waits-for-sockets: a node lists or takes at most four times a second

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/hearings.rs::a_busy_maker_hears_a_provider_as_fast_as_that_answers`
- **Found by:** a model that ran the old bugs' scripts before the release

A maker changed its ladder 60 times, one call after the other. That took 7.2 s, where 0.6.0 took 1.5 s: after the first 30 or so, each call waited about 250 ms. No answer was wrong.

**Cause.** A node hears a provider afresh before it lists a price or takes an offer. That was always a [sending](../../docs/spec/datagrams.md), of which a node makes 32 at once and then four a second.
Polls draw on the same allowance, so by the code a busy maker's polls can wait 250 ms too. That was not measured.

**Fix.** When no socket is left, the hearing is a dial, as every one was in 0.6.0. A poll can still wait 250 ms for its socket.
To use the last hearing's socket again, or a connection that the node already has, would cost providers less, and was not tried.
