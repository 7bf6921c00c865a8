# outrun-cancellation-leaves-no-fallback: a locked wallet left an offer open after its opening had beaten the cancellation

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/random_payments.rs::a_locked_wallet_ends_an_offer_with_the_coin_of_a_cancellation_that_lost_to_its_opening`
- **Found by:** the wallet's random tests, in 1 of 508 fresh runs

Providers refused an offer's opening, so its cancellation replaced it, and took the wallet's only large coin for the fee. A miner took the opening all the same. The locked wallet had nothing with which to end the offer.

**Cause.** Cancellations are [signed ahead](locked-wallet-loses-cancellation.md) for free coins and for change, but not for a coin that the first cancellation holds.

**Fix.** They are signed for those coins too.
