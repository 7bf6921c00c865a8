# backup-to-latin1-folder-panics: `wallet backup` panics if its path is not UTF-8

- **State:** fixed
- **Test:** `tests/market/seeds.rs::a_backup_is_written_under_a_name_that_is_not_utf8`
- **Found by:** a model that tested the release as a user

The reply put the path into JSON, which panicked after the file was written. It now shows the path with replacement characters.
