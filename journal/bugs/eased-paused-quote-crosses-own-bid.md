# eased-paused-quote-crosses-own-bid: a change lists a paused quote across its maker's bid

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/refusals.rs::what_a_failed_fill_gives_back_waits_while_it_would_cross_its_makers_newer_bid`
- **Found by:** a model that tried to break a fix

An ask at 0.10 [was paused](returned-quote-crosses-own-bid.md) under its maker's bid at 0.12. A change to 0.101 listed it, and a taker took both.

**Cause.** A move away from takers is never refused, since the old price would stand. This one's old price was not listed.

**Fix.** A change of such a quote is compared as a new listing is.
