# second-offer-takes-the-fallbacks-coin: a locked wallet leaves one of two cancelled offers takeable

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/random_payments.rs::a_locked_wallet_ends_two_offers_whose_cancellations_one_order_has_replaced`
- **Found by:** the wallet's random tests, on a fresh seed

One order replaced the transaction that paid for the cancellations of two offers. The wallet then went through its items in turn. It signed the first offer's [fallback](K4.md) on the only coin, and then spent that coin on the second offer's new cancellation.
The first offer could be taken until the wallet was unlocked, with no fork at all.

The wallet now makes all the new cancellations first, and then signs the fallbacks on the coins that those leave.
