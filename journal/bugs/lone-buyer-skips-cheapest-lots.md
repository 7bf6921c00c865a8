# lone-buyer-skips-cheapest-lots: a lone buyer's order passes over the cheapest lots

- **State:** fixed
- **Test:** `crates/market/tests/market/shortlists.rs::an_order_takes_every_one_of_the_cheapest_lots_whichever_it_draws`
- **Found by:** a model that tested the market

Of four equal lots an order bought three, and then a dearer one.

**Cause.** The first lot of a draw was marked as tried, even if the order took another.

**Fix.** Only the lot that the order goes for counts as tried. The check of unspent offers had the same mistake.
