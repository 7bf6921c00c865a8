# read-error-hides-tokens-from-revoke: one failed read hides all scoped tokens until the next start

- **State:** fixed
- **Test:** `tests/market/revoking.rs::a_file_of_tokens_that_cannot_be_read_is_not_taken_for_an_empty_one`
- **Found by:** a tester of 0.7.0

After one EIO at a start, the list was empty and a revocation found no such name. The next start brought the token back.

**Cause.** Any error was taken for a missing file.

**Fixed.** The read is tried three times. A file that still can't be read or parsed is an error of every call on tokens, and is read again at the next one.
