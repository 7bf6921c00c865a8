# export-on-failing-disk-omits-payments: while the disk fails, the CSV silently leaves out mined payments

- **State:** fixed
- **Test:** `crates/provider/tests/together/keys.rs::a_full_disk_still_gives_the_words_a_backup_and_the_history`
- **Found by:** a model that tested the fixes to saved data

The fix of [no-backup-from-a-failing-disk](no-backup-from-a-failing-disk.md) gave the CSV as last saved too, and a CSV has no place to say so. It is now refused with `storage`.
