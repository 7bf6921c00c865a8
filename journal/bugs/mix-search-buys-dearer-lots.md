# mix-search-buys-dearer-lots: the search for a mix of lots pays more than the plain choice did

- **State:** fixed
- **Test:** `crates/market/src/sizes.rs::a_cheap_lot_that_only_dear_ones_complete_is_passed_over_for_those_that_finish_by_themselves`
- **Found by:** a model that tried to break a fix

No release had it. An order for 100 KST took 30, 40 and 30 for 26% more than two lots of 50.

**Cause.** The cheapest first lot won if any mix finished the order, and the search for a mix pays no heed to prices.

**Fix.** A mix is tried only if no first lot finishes with the best or the largest rows. An order that only a mix finishes may still take a dearer one than it could, within its limit.
