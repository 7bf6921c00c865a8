# locked-wallet-loses-cancellation: a locked wallet's cancellation of an offer can lose a race, and is not made again

- **State:** open
- **Test:** `crates/wallet/tests/trading/random_payments.rs::a_locked_wallet_ends_an_offer_whose_cancellation_has_lost_a_race`
- **Found by:** the wallet's random tests, on fresh seeds

One of 30 runs showed it, with `PROPTEST_RNG_SEED` 7116. Several payments and offers were cancelled, and a miner took some of the transactions that were in play. One offer then stayed `cancelling`, and could be taken until the wallet was unlocked.

It is like [K4](K4.md), but needs no fork. Why no cancellation that was signed ahead could serve is not traced, and no fix has been tried.
