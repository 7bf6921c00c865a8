# bid-crosses-own-uncancelled-offer: a bid is not compared with an own offer whose cancellation is refused

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/refusals.rs::a_bid_is_compared_with_an_own_offer_whose_cancellation_providers_refuse`
- **Found by:** a model that checked a record of clients' calls

In a fee spike, providers refused the cancellation of an offer at 0.10. Its seller bid 0.12, and a stranger took both. Release 0.5.0 does the same.

**Cause.** The comparison took only the offers that the seller wants listed.

**Fix.** It also takes a cancelled offer, unless the wallet expects a spend of its output to be mined.
