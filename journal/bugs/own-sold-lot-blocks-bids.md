# own-sold-lot-blocks-bids: a maker's own offer that was taken got its bids refused as `crossed`

- **State:** fixed
- **Test:** `tests/market/crossing.rs::a_makers_own_offer_that_is_taken_does_not_block_its_bid`
- **Found by:** a model that checked a record of clients' calls

A buyer took a maker's offer at 10,000. Until the next block the maker could not bid 10,500.

**Cause.** The check took the wallet's own offers from the wallet, which learns of a sale only from a block.

**Fix.** It leaves out an own offer that providers say is taken, and asks them about it as it does about others'.
