# copied-page-gives-away-token: after a copy, `page.html` showed the API token to every account

- **State:** fixed
- **Test:** `tests/operator/installed.rs::a_start_closes_secrets_that_a_copy_has_opened_to_everyone`
- **Found by:** a model that tested the operators' tools

**Cause.** [The list of secrets that a start closes](copied-secrets-stay-open.md) lacked `page.html`, replaced wallets' backups and the settings. A folder that anyone could write to also let them put in a token.

**Fix.** A start closes those too, and on Unix takes that right from the folder. Closing every file was turned down, since a ledger's table may be a hard link to a package's snapshot.
