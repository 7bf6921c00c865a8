# unopened-table-costs-replay: one failed `open` of a table at a start makes a node resume from an older snapshot

- **State:** fixed
- **Test:** `crates/store/tests/store/damage.rs::a_passing_fault_at_a_start_costs_no_snapshot`
- **Found by:** a model that tested the core

A start passed over a table after one failed call, which cost a replay. The store now tries three times. A table that still can't be read is no complete snapshot, and refusing to start would keep the owner from the wallet.
