# K4: an offer can be taken while the wallet is locked, if its cancellation has lost the coin for its fee

- **State:** open
- **Test:** `crates/wallet/tests/trading/upgrading.rs::a_locked_wallet_ends_an_offer_with_no_reserve_though_a_fork_has_taken_all_its_coin`, and for what is fixed `crates/wallet/tests/trading/reserves.rs::a_locked_wallet_ends_an_offer_though_a_fork_has_taken_all_the_coin_that_it_had`, `crates/wallet/tests/trading/lost_cancellations.rs::a_locked_wallet_ends_an_offer_whose_cancellation_was_paid_from_a_purchase_that_loses`
- **Found by:** a model, in the project's own journal

A cancellation took its fee from one of the wallet's coins. If a race or a fork took that coin, a new cancellation needed a signature, which a locked wallet can't give.
The first fix signed one cancellation ahead for each coin that the wallet might have then. It failed where no coin survived.

An offer's output now holds the fee, so its cancellation needs no other input. [The offer's reserve](../offer-reserve.md) has the design and the ways that were rejected.
Offers that earlier releases signed have no reserve. They keep the first fix, and so the fault where no coin survives. The fix left to try is a spare that is signed with `SIGHASH_ANYONECANPAY`, to which a provider could add a coin of its own.
