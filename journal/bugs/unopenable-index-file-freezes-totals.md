# unopenable-index-file-freezes-totals: an index file that one provider can't open holds wallets' base-coin totals

- **State:** fixed
- **Test:** `crates/provider/src/index/tests.rs::a_file_that_cannot_be_opened_or_removed_is_made_again`
- **Found by:** a model that tested the operator's tools

One run of a provider under `sudo` left a file of the index that its own user could not open. The provider was `synced`, and never answered a lookup again. Every returning wallet kept an old base-coin total, and every restored one had none.

**Cause.** Loading the index failed on any error but damage, or if a damaged file could not be removed, and was tried again for ever. The provider indexed nothing meanwhile, and wallets wait for a provider that is building its index.
The file of makers' stamps had the same mistake: a provider that could not open it gave no stamp.

**Fix.** A file that fails to open three times counts as lost, as a table does. Its blocks are read from the full node again, and a warning names it. A removal that fails is ignored.
