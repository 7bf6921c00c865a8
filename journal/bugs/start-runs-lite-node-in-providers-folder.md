# start-runs-lite-node-in-providers-folder: beside a stopped provider, `status` advises `kestrel start`, which locks the provider out

- **State:** fixed
- **Test:** `tests/operator/installed.rs::no_lite_node_takes_a_providers_folder`
- **Found by:** a model that tested the operators' tools

**Cause.** Neither command looked whose folder it was.

**Fix.** Both name `provider run` or `monitor run` where the folder has such a key, and `start` refuses.
