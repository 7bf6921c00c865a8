# ladder-crosses-larger-lot-unwarned: a ladder may bid any price over a lot that is larger than each of its quotes

- **State:** fixed
- **Test:** `tests/market/crossing.rs::bids_cross_a_lot_that_is_larger_than_each_of_them_until_it_is_taken`
- **Found by:** a model that tested the market

Three bids for 100 KST were posted at ten times the price of a lot of 300.

**Cause.** Each quote was weighed alone, and a larger lot counted as no loss. A ladder's preview warned only of what it would refuse.

**Fix.** The wallet's listings are weighed together against each row. A larger lot counts once the bids pay more than all of it costs. Every preview warns of every crossing.
