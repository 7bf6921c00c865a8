# full-disk-keeps-revoked-token: a token can't be revoked on a full disk

- **State:** fixed
- **Test:** `tests/market/revoking.rs::a_revocation_counts_and_lasts_although_the_file_of_tokens_takes_no_write`
- **Found by:** a tester of 0.7.0

`access revoke` failed with `storage`, and the thief went on to list 500 KST.

**Cause.** The change reached memory only after the write.

**Fixed.** The token ends first. If the file takes no write, an empty file with the hash in its name keeps the revocation. If even that fails, the file of tokens is deleted, and on a read-only disk the reply says that the end lasts only for this run.
