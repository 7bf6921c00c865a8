# new-program-asks-for-its-own-release: A trader who has replaced only the program is told to upgrade to the same release

- **State:** fixed
- **Test:** `tests/operator/releases.rs::a_release_whose_signatures_came_from_other_nodes_counts_as_installed`
- **Found by:** a model that tested the operators' tools

**Cause.** The installed release's number came from the network file alone, without the signatures that other nodes had supplied.

**Fix.** The node and the commands add those, and the node looks again when they come.
