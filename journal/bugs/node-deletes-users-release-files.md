# node-deletes-users-release-files: a start deletes the user's own files

- **State:** fixed
- **Test:** `crates/store/tests/store/false_release.rs::a_start_removes_no_file_that_the_node_did_not_name`
- **Found by:** a model that tested the operators' tools

A start removed every `release-*` and `*.table` file in the data folder, the one named by `--snapshot` included. The sweep of `undo-*` had the same fault.

Each now goes by the whole form of the name, with its pin or block hash.

The case that first showed it passes, with its trigger and without.
