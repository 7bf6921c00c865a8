# mismatch-outlives-its-branch: a liar's dead branch keeps a node in `conflict`, although honest providers agree with it

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/recovery.rs::a_mismatch_ends_when_a_provider_agrees_on_a_shorter_branch`
- **Found by:** a model that tested the core

The node followed the honest chain to block 89, and stayed in `conflict` over block 150 of another branch.

**Cause.** The mismatch and the last revalidation were kept as bare heights.

**Fix.** Both name their blocks. An agreement ends the mismatch unless it is at an ancestor of that block, and a heavier branch may be revalidated at once.
