# share-without-folder-sync: no wallet can be made on a share that can't sync a folder

- **State:** fixed
- **Test:** `crates/os/src/unix.rs::a_folder_that_has_no_sync_is_passed_over_and_one_whose_sync_failed_is_not`
- **Found by:** a model that injected the error into release 0.6.0. No real share was used

Where `fsync` of a folder gave `EINVAL`, every new file counted as a failed write. The node read `synced`, and making a wallet failed with "the wallet's disk has failed".

**Fix.** A folder's sync that the drive does not support is passed over, with one warning. A sync that fails, and any sync of a file's contents, still fails the write.
