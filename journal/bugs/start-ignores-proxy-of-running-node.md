# start-ignores-proxy-of-running-node: `kestrel start` with a proxy succeeded beside a node that ran without it

- **State:** fixed
- **Test:** `tests/operator/installed.rs::a_start_with_a_proxy_fails_beside_a_node_that_runs_without_it`
- **Found by:** a model that tested the operators' tools

The command said that the node was running already, and the node stayed direct. It compared only the network file. It now compares the proxy too, and so does `kestrel open`.
