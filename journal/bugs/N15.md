# N15: a backup can outgrow its limit for good

- **State:** open
- **Test:** `crates/wallet/tests/trading/disk_faults.rs::a_strangers_large_transaction_adds_little_to_a_backup`
- **Found by:** a model that read the code

It has the cause of [strangers-make-backup-impossible](strangers-make-backup-impossible.md).
