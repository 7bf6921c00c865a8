# returned-quote-crosses-own-bid: a filled quote returns across its maker's newer bid

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/refusals.rs::what_a_failed_fill_gives_back_waits_while_it_would_cross_its_makers_newer_bid`
- **Found by:** a model that checked a record of clients' calls

An ask at 0.10 was filled, and its maker then bid 0.12. The taker cancelled its swap, the ask returned, and the taker took both. Release 0.5.0 does the same.

**Cause.** The bid was compared with what was left of the ask, and the amount that returned was compared with nothing.

**Fix.** What failed fills give back stays off the book while it would cross another of the wallet's listings.

Counting unmined fills against the new bid was rejected. It would miss a fill that a fork undoes, and would refuse the example bot, which raises its bid after each sale.

A taker can still sell to the bid first, and buy once the ask is back. The maker has then made just the two trades that it expected when it bid.

**Cost.** The amount also waits if the crossing is small, or if the newer listing was allowed to cross.
