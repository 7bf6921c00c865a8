# late-copy-calls-cancelled-offer-sold: after a fork, a copy lists a cancelled offer as a final sale

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/random.rs::a_copy_whose_search_began_late_calls_no_cancelled_offer_sold`
- **Found by:** the wallet's random tests, with seed 9003

The copy's search began late, so it found an offer's cancellation before the opening. A fork removed that cancellation, and a version with a higher fee was mined. The balance was right.

**Cause.** Both versions were the deals of one plain item. When the opening was found, that item became the offer's, and only the first version became a cancellation. The other read as the sale.

**Fix.** Every version does, when the listing's record is applied. That also happens when a file is opened.
