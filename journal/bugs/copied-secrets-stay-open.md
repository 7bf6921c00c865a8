# copied-secrets-stay-open: secrets that a copy had opened to every account stayed open

- **State:** fixed
- **Test:** `tests/operator/installed.rs::a_start_closes_secrets_that_a_copy_has_opened_to_everyone`, `crates/os/src/windows.rs::a_private_file_inherits_nothing_from_a_folder_that_is_open_to_everyone`
- **Found by:** a model that read the journal

A folder that comes back from a FAT stick or a zip file has files that anyone can read. So do those that early builds wrote [on Windows](windows-secrets-are-readable.md). The node went on using that `api.token`, with which any account could spend from an unlocked wallet.

**Cause.** Access was set only when a file was made.

**Fix.** A start closes the wallet's files, keys and the token to others. It keeps the access of a file that only its group shares, and on Windows a list that inherits nothing, since an owner may share the token with a bot that way. It can't know whether someone has read them meanwhile, so it also replaces the token.
