# adopted-version-adds-its-fee-to-the-price: a swap's coin includes its fee once another copy's version is mined

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/preview_keys.rs::a_purchase_keeps_its_price_when_another_copys_version_is_mined`
- **Found by:** a model that checked a record of clients' calls

Two copies signed a purchase with one key. In the copy whose version lost, the item's `coin` became the price plus the fee, and its `fee` was null. Balances were right.

**Cause.** The wallet could tell the fee of another copy's version only if that kept every input of its own. Otherwise the history took the unknown fee for 0.

**Fix.** A swap that pays the seller the same output for the same tokens as a version signed here has that version's coin leg, also after a fork. Its fee is the rest of what the wallet lost.
Keeping the price with a null fee would have left that part out of the history's sums. Any other version with an unknown fee has a null coin leg.
