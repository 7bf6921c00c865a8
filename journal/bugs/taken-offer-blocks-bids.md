# taken-offer-blocks-bids: an offer that is already taken gets bids refused as `crossed`

- **State:** fixed
- **Test:** `tests/market/crossing.rs::bids_cross_a_lot_that_is_larger_than_each_of_them_until_it_is_taken`
- **Found by:** a model that tested the market

Until the next block, a maker could not move its ladder up through a taken offer.

**Cause.** The check did not leave out the offers that the shown book hides.

**Fix.** It leaves them out, and the node asks providers about taken offers whenever a bid would cross an ask.
