# unreadable-notices-pass-withdrawn-release: `release verify` calls a withdrawn package good if it can't read the node's notices

- **State:** fixed
- **Test:** `tests/operator/downloads.rs::no_package_is_called_good_while_the_nodes_notices_cannot_be_read`
- **Found by:** a model that tested the operators' tools

**Cause.** Every error in reading the notices counted as no notice.

**Fix.** Only a missing file does. Any other error fails the command.
