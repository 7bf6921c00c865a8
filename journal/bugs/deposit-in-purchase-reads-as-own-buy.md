# deposit-in-purchase-reads-as-own-buy: a deposit in the purchase of an offer reads as the shop's own trade

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/second_orders.rs::a_deposit_in_the_purchase_of_an_offer_reads_as_a_deposit_even_if_it_is_void`
- **Found by:** a model that tested the clients on the real programs

A customer took a shop's offer and paid the tokens to its invoice in one transaction. The shop read that as its own purchase, or, if the transfer was void, as a spend by another copy.

**Cause.** The item's legs left out the sold lot, which belongs to the offer's item, but its kind counted that lot as a spend of the wallet's.

**Fix.** The kind leaves out the same inputs as the legs do.
