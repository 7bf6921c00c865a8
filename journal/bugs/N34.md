# N34: the history is refused while the wallet can't be saved

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/disk_faults.rs::the_seed_a_backup_and_the_history_need_no_write`
- **Found by:** a model that read the code

It is the same bug as [no-backup-from-a-failing-disk](no-backup-from-a-failing-disk.md).
