# locked-upgrade-exports-old-descriptors: until its first unlock, an upgraded wallet exports descriptors that Sparrow misreads

- **State:** fixed
- **Test:** `tests/market/seeds.rs::an_earlier_releases_wallet_is_unlocked_before_its_descriptors_are_printed`
- **Found by:** a model that tested the operators' tools

This is what is left of [descriptor-gives-sparrow-other-addresses](descriptor-gives-sparrow-other-addresses.md). Earlier releases saved only the chains' keys, and the accounts' keys need the seed.

**Fix.** `kestrel wallet descriptors` asks such a wallet for its passphrase, and the page offers no descriptors until it has been unlocked. For a watch-only wallet with the old form, both point to its signer. They go by `old_descriptors` in `GET /v1/wallet`.

That reply keeps the descriptors that the earlier release gave, since programs know a wallet by them. They are right by BIP386, and no other form can be worked out without the seed.

**Cost.** A script that runs the command on such a wallet needs the passphrase once, and fails on such a watch-only wallet.
