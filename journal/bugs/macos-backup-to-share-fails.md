# macos-backup-to-share-fails: on macOS a backup to a network share failed

- **State:** fixed
- **Test:** `crates/os/src/unix.rs::a_sync_that_is_not_supported_is_tried_plainly_and_one_that_failed_is_not`
- **Found by:** a model that read the code against other systems' manuals

Rust syncs with `F_FULLFSYNC` there, which SMB and FUSE refuse. A sync that is refused as unsupported now falls back on `fsync`. The test imitates the refusal.
