# next-release-damages-running-node: shipping the next release rewrites a running node's snapshot

- **State:** fixed
- **Test:** `crates/store/tests/store/release.rs::writing_over_the_shipped_file_leaves_the_installed_release_alone`
- **Found by:** a model that tested the operators' tools

The guide's `cp` wrote over the shipped snapshot, and a node that ran from it fell back to the genesis. Its own file was a hard link to the user's.

The node now copies the file, and replaces a link that an earlier release made. It costs the snapshot's size in disk, and one copy at the first start. The lab's hosts still share one copy, which is not the shipped file.

The case that first showed it passes, with its trigger and without.
