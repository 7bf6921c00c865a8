# cancelled-migration-bars-restored-exports: a restored copy refuses its exports after a cancelled migration

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/reach.rs::a_restored_copy_that_cannot_find_a_migrations_input_lists_a_receipt_and_exports`
- **Found by:** a model that tested the clients

No release had it. The copy took the cancellation for a sweep of deposit addresses that it lacked.

**Cause.** The cancellation brings the same far inputs into the rings, but lacked [the version that marks a migration](migration-bars-restored-exports.md).

**Fix.** It keeps that version, as a higher fee does. It costs nothing.
