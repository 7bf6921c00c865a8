# pruned-full-node-is-called-unreachable: a new provider called its pruned full node unreachable

- **State:** fixed
- **Test:** `crates/provider/tests/together/following.rs::a_new_provider_beside_a_pruned_full_node_names_pruning`
- **Found by:** a model that tested the operator's tools

A provider with an empty disk needed blocks that its full node had pruned. Its status said only that the full node was unreachable or not ready.

A provider drops the link to a full node that refuses a block, and so has the code `no_full_node`. That code's sentence now names pruning too, and points to the log, which has the full node's own words.
The provider still takes no such block from the others, since it signs only what its own full node has checked.
It tries again about once a second, reads `catching_up` during each try, and logs each change of state.
