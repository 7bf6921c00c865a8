# locked-wallet-loses-cancellation: a locked wallet's cancellation of an offer can lose a race, and is not made again

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/random_payments.rs::a_locked_wallet_ends_an_offer_whose_cancellation_has_lost_a_race`, `crates/wallet/tests/trading/random_payments.rs::a_locked_wallet_ends_an_offer_whose_replaced_opening_is_mined_after_its_cancelled_parent`, `crates/wallet/tests/trading/lost_cancellations.rs::a_locked_wallet_ends_an_offer_if_the_fee_is_lost_and_another_version_of_a_payment_wins`, `crates/wallet/tests/trading/random_payments.rs::a_locked_wallet_ends_an_offer_with_coin_that_was_waiting_when_it_was_cancelled`, `crates/wallet/tests/trading/random_payments.rs::a_locked_wallet_ends_an_offer_whose_second_cancellation_found_no_spendable_coin`
- **Found by:** the wallet's random tests, on fresh seeds

About one run in 30 showed it. Several payments and offers were cancelled, and a miner took some of the transactions that were in play. One offer then stayed `cancelling`, and could be taken until the wallet was unlocked.

| Cause | Now |
|---|---|
| The fee came from the cancellation of a payment, and the payment won. The wallet had signed ahead for the payment's change, but later payments spent that | It also signs ahead for the change of all that rests on such a rival |
| The second cancellation, for an opening that had been replaced, chose a coin that this very opening spends. The check refused it, and so none was signed | A cancellation takes no coin that its own ancestors spend |
| One fork took the coin for the fee, and mined another version of the payment whose change was the spare coin | Unless a free coin is final, the wallet also signs ahead for the coins that could take their place |
| The only other coin was the change of a payment that providers refused at the time, and so was not spendable | The wallet also signs ahead for coin that is waiting |
| No spendable coin could pay for the second cancellation of a replaced opening, so nothing was signed ahead either | The wallet then signs ahead for its free and waiting coins |
