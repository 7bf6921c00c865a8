# late-copy-calls-cancelled-offer-sold: after a fork, a copy lists a cancelled offer as a final sale

- **State:** open
- **Test:** `crates/wallet/tests/trading/random.rs::a_copy_whose_search_began_late_calls_no_cancelled_offer_sold`
- **Found by:** the wallet's random tests, with seed 9003

The copy's search began late. Its balance is right. The cause is not traced, and no fix has been tried.
