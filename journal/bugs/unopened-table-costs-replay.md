# unopened-table-costs-replay: one failed `open` of a table at a start makes a node resume from an older snapshot

- **State:** open
- **Test:** `crates/store/tests/store/damage.rs::an_unreadable_table_or_release_is_taken_out_of_use`
- **Found by:** a model that tested the core

A table that can't be read counts as damaged for that start, which costs a replay and no answer. Refusing to start would keep the owner from the wallet for a fault in data that can be fetched again.

An [independent reading](../changed-checks.md) found that the argument does not cover all of it: the `open` could be tried again. That has not been tried.
