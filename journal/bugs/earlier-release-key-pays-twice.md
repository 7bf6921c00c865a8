# earlier-release-key-pays-twice: the words don't know a key that was used before the upgrade

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/upgrading.rs::the_words_refuse_a_key_that_an_upgraded_wallet_had_from_an_earlier_release`
- **Found by:** a model that checked a record of requests

A payment was made with a key under 7457b59, and became final. The wallet was upgraded and then restored from its words, and the same order paid again. The manual promised a refusal, and named no limit.

**The two worlds.** In one, the old release signed the payment for the key `rent-march`. In the other it signed the same payment for `rent-february`. It put [no tag](put-back-folder-forgets-a-key.md) in either, so the words, the chain and every answer are the same.
An order with `rent-march` must be refused in the first, and paid in the second.

The upgraded folder has the keys, and so does every backup that was made after the order. The manual and the changelog now give the limit, and say to make a backup.

**Why it stayed open.** An [independent reading](../changed-checks.md) found that the argument holds only for a wallet that the new release never opened. An upgraded wallet knows its old keys, and could publish their tags, on the chain or with providers.
That would cost fees that nobody ordered, or storage at every provider, and has not been built. It would not help a wallet that is lost while it is locked, has no coin or has reached no provider since the upgrade, for which the two worlds stand.

A restored wallet could instead refuse every keyed payment that equals an untagged one in its history. That refuses in both worlds, and so would stop each recurring payment for good. It would also miss market orders, whose requests the chain does not show.

**Fix.** A restored wallet [refuses every bare key that it does not know](../idempotency-keys.md). Once its owner declares the other copy gone it takes such a key, and the manual says so beside that step.
