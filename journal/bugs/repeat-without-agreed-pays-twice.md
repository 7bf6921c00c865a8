# repeat-without-agreed-pays-twice: a disk image paid a bare key twice if only one attempt had `agreed`

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_bare_key_changes_no_orders_coins`
- **Found by:** a model that tried to break a fix

With `agreed` the order fell back to the usual coins, so the two attempts shared none.

It came from the rule that such an order spends the oldest coin, which [was undone](disk-image-pays-bare-key-twice.md#a-fix-that-was-undone).
