# no-fallback-on-unexpected-change: a locked wallet can't end an offer whose only coin came from a transaction that it did not expect

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/random_payments.rs::a_locked_wallet_ends_an_offer_with_the_change_of_a_refused_transaction_that_it_has_bumped`
- **Found by:** the wallet's random tests, on a fresh seed

An offer's cancellation lost a race. All the wallet's coin lay behind a transaction that a fee floor kept out, so no new one could be made. The owner bumped a child of that transaction, and locked the wallet.
The floor fell and the child was mined, but the offer stayed open until the next unlocking.

**Cause.** With no cancellation alive, the wallet signed ahead only for the coins that it expected to have. It did not expect a child of a refused transaction.

**Fix.** In that state it signs ahead for the change of every unmined transaction of its own. Each costs about half a kilobyte of its file.
