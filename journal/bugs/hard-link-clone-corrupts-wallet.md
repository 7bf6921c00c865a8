# hard-link-clone-corrupts-wallet: a clone made with hard links mixes two wallets' records

- **State:** fixed
- **Test:** `crates/store/tests/journal_copies.rs::a_hard_linked_clone_ignores_what_the_original_adds_to_their_shared_files`, `crates/wallet/tests/old_folders.rs::a_hard_linked_clone_opens_whole`
- **Found by:** a model that tested the operators' tools

The original went on appending to the segment that both folders shared, and the clone merged batches by their numbers alone.

The journal is now read backwards from its newest batch, each naming the one before it, so batches that the clone's own don't follow from are ignored.

The case that first showed it passes, with its trigger and without.
