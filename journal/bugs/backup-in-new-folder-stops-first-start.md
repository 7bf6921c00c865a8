# backup-in-new-folder-stops-first-start: a `wallet.backup` in a new data folder kept a packaged node from starting

- **State:** fixed
- **Test:** `tests/operator/installed.rs::a_new_folder_that_holds_only_backups_joins_the_packages_network`
- **Found by:** a model that tested the operators' tools

**Cause.** Any name that began with `wallet` counted as a journal of an unknown network.

**Fix.** It must begin with `wallet-`, and not end in `.backup`. The refusal names the file.
