# N15: a backup can outgrow its limit for good

- **State:** fixed
- **Test:** `tests/market/limits.rs::a_restore_takes_the_backup_of_a_swollen_wallet`
- **Found by:** a model that read the code

It has the cause and the fix of [strangers-make-backup-impossible](strangers-make-backup-impossible.md).
