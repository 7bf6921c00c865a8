# deposit-beside-sale-reads-as-purchase: a deposit beside a sale brings no notice of a deposit

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/second_orders.rs::a_deposit_in_the_purchase_of_an_offer_reads_as_a_deposit_even_if_it_is_void`
- **Found by:** a model that tested the operator's tools on the real programs

A customer took an offer and paid 50 KST to a fresh address in one transaction. The item was a `buy`, and no `received` notice came.

**Cause.** The item's legs left out the sold lot, which belongs to the offer's item, but its kind counted that lot as a spend of the wallet's.

**Fix.** The kind leaves out the same inputs as the legs do.
