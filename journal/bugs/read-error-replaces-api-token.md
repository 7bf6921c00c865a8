# read-error-replaces-api-token: one failed read replaces the API token

- **State:** fixed
- **Test:** `tests/market/revoking.rs::a_file_of_tokens_that_cannot_be_read_is_not_taken_for_an_empty_one`
- **Found by:** a tester of 0.7.0

After one EIO at a start, the node overwrote `api.token`, which ended every scoped token for good.

**Cause.** Any error was taken for a missing file.

**Fixed.** The read is tried three times, and then the start fails and names the file.
