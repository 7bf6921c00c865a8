# unmined-passes-old-sale-as-new: `unmined` shows an old sale as a new payment

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/unmined.rs::the_sale_of_an_offer_is_not_taken_for_a_new_payment`
- **Found by:** a model that checked its record of requests

`unmined` named no item for the txid of an offer's sale.

**Cause.** An offer's item does not list its buyer's transaction.

**Fix.** The item is also found through the lots that the transaction spends.
