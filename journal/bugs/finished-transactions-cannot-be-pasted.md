# finished-transactions-cannot-be-pasted: Two finished transactions in one text are not found. So is one inside a full node's JSON

- **State:** fixed
- **Test:** `crates/wallet/src/keys/psbts.rs::psbts_are_read_as_people_keep_them`
- **Found by:** a model that checked outside systems

**Cause.** A finished transaction had to fill the text between two commas.

**Fix.** The reader goes through the text once. It reads whatever starts first, a PSBT or a finished transaction, and goes on from its end.
