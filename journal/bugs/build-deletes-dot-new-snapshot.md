# build-deletes-dot-new-snapshot: `snapshot build --out NAME` deletes NAME.new and NAME.new.undo

- **State:** fixed
- **Test:** `tests/snapshot.rs::a_build_leaves_a_snapshot_with_a_like_name_alone`
- **Found by:** a model that tested the operators' tools

**Cause.** The command built under the name `NAME.new`, which a person might choose too.

**Fix.** It uses `NAME.draft`, as every other file of the program's does.
