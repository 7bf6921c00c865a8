# tie-draw-buys-dear-row: a purchase pays far more than the best open offer once anybody else has just bought

- **State:** fixed
- **Test:** `crates/market/tests/market/shortlists.rs::the_draw_is_among_the_offers_that_suit_the_order`
- **Found by:** a model that tested the market

A purchase drew one of the offers that were nearly tied for best, and put the other tied ones behind every row in the book. If the drawn offer was the buyer's own, the order went on to a row that cost 50% more.
If it was a crumb, the order bought that.

The order now finds its best row first. It draws only among offers that it could take, and that are within 0.1% of that row both with their fees and without.
