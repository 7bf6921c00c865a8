# one-failed-open-deletes-newer-snapshots: a table that can't be opened at one start makes the node delete every sound snapshot above it

- **State:** fixed
- **Test:** `crates/store/tests/store/damage.rs::a_disk_error_at_one_start_costs_no_snapshot`
- **Found by:** a model that tested the core

One `EIO` on the table of block 100 cost the tables of blocks 200 and 300.

**Cause.** The start took the tables above the unread one for unused. The bundle log took an unread segment for empty.

**Fix.** Both now stay. Every rollback removes the tables above the ledger, so that those which stayed can't bring an undone branch back.
