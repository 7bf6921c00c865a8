# start-ignores-metered-of-running-node: `kestrel start` passed a running node for a metered one

- **State:** fixed
- **Test:** `tests/operator/installed.rs::a_start_on_a_metered_line_fails_beside_a_node_that_does_not_spare_it`
- **Found by:** a model that tried to break a fix

**Cause.** It compared only the network file and the proxy with those of the running node.

**Fix.** It compares `metered` too.
