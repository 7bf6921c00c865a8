# older-payment-credited-to-new-payer: A payment from before the genesis is credited to a new payer

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/older.rs::an_older_deposit_is_not_credited_to_whoever_has_got_its_address_since`
- **Found by:** a model that tested a fix; no release had it

A shop gave Alice a labelled address before its wallet had searched [the older blocks](../older-coin.md). A payment to that address in those then showed with her label.

**Cause.** A deposit took its address's present label, unless the wallet had handed that address out twice.

**Fix.** A deposit from before the genesis has no label. Fresh addresses don't wait for that search, since one provider could then stop a shop, and 0.5.0 has handed some out already.
