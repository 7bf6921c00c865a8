# N1: damage to a spent row goes unseen in replay

- **State:** fixed
- **Test:** `crates/store/tests/store/damage.rs::replay_never_revives_an_entry_whose_spend_is_misread_as_a_creation`
- **Found by:** a model that read the code

It is the same bug as [damaged-spend-row-is-replayed](damaged-spend-row-is-replayed.md).
