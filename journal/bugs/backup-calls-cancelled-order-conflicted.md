# backup-calls-cancelled-order-conflicted: a backup reads `conflicted` for an order whose cancellation is mined

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/versions.rs::a_backup_calls_an_order_cancelled_once_another_copys_cancellation_is_mined`
- **Found by:** a model that tested restored wallets on `litecoind`

A backup held a pending payment, which the first copy then cancelled. Once restored, it read `conflicted` with no fee, and the cancellation had an item of its own.

**Cause.** `link_version` knew another copy's cancellation only as a version of one that this copy had too.

**Fix.** A rival that has the order's tag and only takes coins back is its cancellation. An order with no key has no tag, and still reads `conflicted`, since its cancellation looks like a merge.
