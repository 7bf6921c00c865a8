# emptied-token-stays-valid: emptying `api.token` locked commands out, and kept the old token valid

- **State:** fixed
- **Test:** `tests/operator/installed.rs::emptying_or_spoiling_the_tokens_file_changes_the_token`
- **Found by:** a model that tried Kestrel as a new user

**Cause.** A running node made a new token only if the file was gone, and commands took an empty file for a token.

**Fix.** One function says what a token is. A file that holds none counts as gone, as it does at a start. A read error changes nothing.
