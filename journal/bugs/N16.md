# N16: a large backup takes a gigabyte of memory

- **State:** open
- **Test:** `crates/wallet/tests/trading/disk_faults.rs::a_strangers_large_transaction_adds_little_to_a_backup`
- **Found by:** a model that read the code

A backup is built and read whole in memory, at about four times its size. Its size has the cause of [strangers-make-backup-impossible](strangers-make-backup-impossible.md).
