# small-rows-hide-crossed-bid: a ladder of small bids kept every other bid out of the crossing check

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/checks.rs::no_ladder_of_small_bids_hides_a_large_one_from_a_new_ask`
- **Found by:** a model that checked a record of clients' calls

Behind 64 bids for 1 KST, an ask of 9,000 KST was listed under a bid for 9,000.

**Cause.** The check read the best 64 rows of a side, and one sheet can have that many.

**Fix.** It reads every row that the node knows.
