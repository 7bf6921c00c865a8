# provider-init-keeps-old-snapshot: a second `provider init` stays tied to the old release's snapshot

- **State:** fixed
- **Test:** `tests/operator/init.rs::a_provider_takes_the_snapshot_beside_the_newest_network_file_and_then_needs_neither_folder`
- **Found by:** a model that tested the operators' tools

`init` saved the snapshot that it found beside the network file, and the saved path then beat the one beside the next. The provider installed the old file under the new pin, and would not start once it was deleted.

The snapshot beside a network file that is named by flag now beats a saved path. Another release's file is never installed, and a missing file is no error once the data folder holds the release.

The case that first showed it passes, with its trigger and without.
