# slow-full-node-unsyncs-nodes: nodes flap to `no_provider` beside providers whose full nodes are slow

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/rounds.rs::a_provider_that_holds_nonces_for_its_slow_full_node_keeps_a_node_synced`, `crates/protocol/tests/rules/signing.rs::a_nonce_is_answered_from_the_tip_that_the_full_node_has_now`
- **Found by:** a model that tested the core

With 2.5 s for each call to the full node, the providers stayed synced, and nodes were unsynced 31% of the time. Release 7457b59 did not have this.

Since [K3](K3.md) a provider holds a nonce until its full node has named the tip. The node dated the answer from its question, so every later heartbeat seemed older by that wait, and soon passed the 19 s of [K10](K10.md).

The `Welcome` now says how long the nonce was held, and the node adds that. A liar gains nothing, since it can sign a new statement whenever it likes. The cost is one byte or two in each `Welcome`.
Signing the answer with the time of the nonce would have needed no new field, but a heartbeat of an older tip could then have outranked it.
