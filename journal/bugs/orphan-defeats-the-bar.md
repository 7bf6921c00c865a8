# orphan-defeats-the-bar: a one-block fork keeps frozen providers `current`, and a node unsynced past the bar

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/dissent.rs::an_orphan_above_the_disputed_block_does_not_keep_frozen_providers_current`
- **Found by:** a model that tested the core, on real processes; 0.5.0 has it too

Two of four providers froze at block 60, and block 62 had a fork. At block 363 they were barred and still `current`, and the node was unsynced beside two sound providers.

**Cause.** A dissent excused its signer if its lead was short on any branch. The orphan had the disputed block too, and its lead stayed at 2.

**Fix.** A branch with less work than the target excuses nobody.
