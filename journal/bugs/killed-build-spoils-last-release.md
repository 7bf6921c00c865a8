# killed-build-spoils-last-release: a killed `snapshot build` leaves the last release with the next one's undo data

- **State:** fixed
- **Test:** `crates/store/tests/store/release.rs::a_build_that_dies_while_it_writes_leaves_the_last_release_whole`
- **Found by:** a model that followed up earlier leads

The undo data was published before the snapshot was even begun, so a kill in the minutes between left a pair that failed `verify`.

Both files are now written and synced under draft names, and then renamed one after the other. The snapshot, its undo data and the network file are three names that the user chooses, and no system call replaces three at once.
A kill between those renames leaves the new snapshot, which `verify` refuses against the old pin until the build is repeated. No wrong file passes.

The case that first showed it passes, with its trigger and without.
