# changing-the-token-locks-out-stop: Changing the API token as the manual says locks out the owner, and keeps the old token

- **State:** fixed
- **Test:** `tests/operator/installed.rs::deleting_the_tokens_file_changes_the_token_and_locks_no_command_out`
- **Found by:** a model that tested the operators' tools

With `api.token` deleted, no command could stop a background node, and the old token went on working.

**Cause.** The node read the file only at its start.

**Fix.** An unknown token has the node look at the file again, and make it anew if it is gone. A command that finds no file sends one such request first. Letting `stop` pass without a token was the other option, and would have let any local account stop a node whose disk is read-only.
