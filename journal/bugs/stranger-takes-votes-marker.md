# stranger-takes-votes-marker: another account could forge or block the marker for outdated votes

- **State:** fixed
- **Test:** `crates/node/src/driver/votes.rs::a_link_in_the_temporary_folder_neither_forges_nor_blocks_the_marker`, `crates/os/src/unix.rs::no_other_account_acts_for_a_folder`
- **Found by:** a model that read the code

A node whose folder takes no writes [leaves a marker](read-only-disk-forgets-noes.md) in the shared temporary folder. A dangling link in its place kept it from being made, so the next start took an outdated record for a whole one. A stranger's file there made every start distrust its record.

**Cause.** The name followed from the folder's path, and anything under it counted.

**Fix.** If the name is taken, it gets a random end. Only a plain file of the node's account, the folder's owner or root counts.

**Cost.** A start lists the temporary folder. Where that is forbidden, a marker with a random end is not found.
