# adopted-swap-loses-fee-in-fork: a purchase has no fee while a fork has removed another copy's version

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/preview_keys.rs::a_purchase_keeps_its_price_when_another_copys_version_is_mined`
- **Found by:** the audit's rule `own_items_are_exact`, in `twins` and `money`

**Cause.** Any unknown input of an unmined swap might be the wallet's, so the removed version's fee was unknown. That made the item's fee unknown, even if the wallet expected its own version.

**Fix.** An input that a version signed here also spends is known. And in an item that has such a version, only the fees of mined or expected transactions count.
