# poll-holds-back-probe: a block's poll keeps a node on a stale block for over 20 s

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/questions.rs::a_poll_that_draws_a_cookie_keeps_no_node_on_a_stale_block_for_20_s`
- **Found by:** a model that read the code

Two providers were stale, and the relay passed on only their word. The honest one sent cookies, and its answers were lost. If a poll opened 10 s or more into its silence, the node was still synced at 20 s.

**Cause.** No probe left while a poll awaited that provider, and a cookie puts a poll's dial off to 8 s. A probe's dial [does not wait](../../docs/spec/datagrams.md#a-provider-that-is-down).

**Fix.** A poll takes the probe's place only if it began after 19 s of that provider's silence, when the first probe has had its time. So a node with a poll open makes the probes that it would have made without one.
A start, a wake and a round after an outage send no more than before.
