# renewed-cancellation-has-no-fee-limit: a cancellation that the node makes anew costs many times the first

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/lost_cancellations.rs::a_cancellation_that_is_made_anew_does_not_pay_for_all_that_rested_on_the_lost_one`
- **Found by:** a model that wrote none of the code

A fork removes the deposit that paid for a cancellation, and later payments rest on that cancellation's change. The node cancels again, unasked, and outbids them all. In one run an item's fees rose from 4,638 to 57,286.

**Fix.** The node outbids a lost cancellation only for up to twice its fee. Otherwise it pays the usual rate. A mempool that then refuses the new one holds the old one, which ends the offer too.
That fee has [a bound](renewed-cancellation-outcosts-its-offer.md) too.
