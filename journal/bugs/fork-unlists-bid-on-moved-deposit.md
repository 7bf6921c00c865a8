# fork-unlists-bid-on-moved-deposit: a fork that moves a deposit takes a bid off the book

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/listings.rs::a_bid_stays_listed_if_a_fork_moves_the_deposit_that_it_stands_on`
- **Found by:** a model that read the code behind a missing quote in recorded loads

A wallet with no tokens lists its bids against the proof of a deposit. After a fork had moved that deposit to another block, the bid was in no book, or the wallet paid a fee for a new output.

**Cause.** The wallet could meet the new block before it knew that the old one was gone, and then kept no new proof. And a new proof did not make it sign a new sheet.

**Fix.** It keeps a proof for each block that has the deposit, and signs anew when the proof changes.
