# backup-is-readable-without-passphrase: a backup showed labels and transactions without its passphrase

- **State:** fixed
- **Test:** `crates/wallet/src/storage/backup/mod.rs::without_its_passphrase_a_backup_shows_neither_history_nor_keys`
- **Found by:** a model that reviewed 0.6.0

**Cause.** A backup was the journal in Base64, and the journal encrypts only the seed.

**Fix.** The whole of it is encrypted to one of the wallet's own public keys.

| Option | Why not |
|---|---|
| Encrypt under the passphrase | `GET /v1/wallet/backup` has none, and a locked wallet must still give a backup |
| The `age` format, with a recipient that the wallet saves | No existing wallet has one until it is unlocked, and a full disk could not save it. The wallet's public keys are there already |
| Encrypt each write by itself | Their sizes would show roughly how many transactions there are, and how large |
| Encrypt the journal too | A locked wallet could no longer follow the chain |

A backup's length still shows. A wallet with no passphrase, a watch-only wallet and the empty `replaced-` wallets in the data folder keep the plain form.
