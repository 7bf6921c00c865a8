# adopted-version-adds-its-fee-to-the-price: a swap's coin includes its fee once another copy's version is mined

- **State:** open
- **Test:** `crates/wallet/tests/trading/preview_keys.rs::a_purchase_keeps_its_price_when_another_copys_version_is_mined`
- **Found by:** a model that checked a record of clients' calls

Two copies sign a purchase with one key. In the copy whose version loses, the item's `coin` becomes the price plus the fee, and its `fee` is null. Balances are right.
An offer that follows another copy's opening likewise has a null price until a book shows it.

**Likely cause.** The item reads its legs from the mined version, without the terms of the version that this copy signed.
