# synced-node-verifies-withdrawn-release: beside full providers, `release verify` passed a withdrawn release

- **State:** fixed
- **Test:** `tests/operator/downloads.rs::a_release_that_was_withdrawn_while_the_node_was_off_is_not_called_good`
- **Found by:** a model that tested the operators' tools

**Cause.** [The first fix](unheard-withdrawal-verifies.md) took `synced` to mean that the node had heard the notices. A node syncs by visits, which bring none.

**Fix.** The command has the node compare notices with every provider, through `GET /v1/notice`.
