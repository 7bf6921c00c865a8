# put-back-folder-revives-revoked-token: a folder that is put back revives a revoked token

- **State:** fixed
- **Test:** `tests/market/revoking.rs::a_folder_that_is_put_back_revives_no_token`
- **Found by:** a tester of 0.7.0

After an earlier copy of the data folder was put back, a lost phone's token offered all the KST.

**Cause.** The copy had the earlier `api.token` and its scoped tokens, and nothing asked whether it was a copy.

**Fixed.** A folder that shows as a copy gets a new API token, which ends all scoped tokens. As with the wallet, a disk image that is put back is not noticed. See [the design](../authority.md).
