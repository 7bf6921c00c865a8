# restored-locked-wallet-loses-cancellation: a restored wallet that is locked lets a cancelled offer be sold

- **State:** fixed in part
- **Test:** `crates/wallet/tests/trading/reserves.rs::a_restored_wallet_that_has_locked_ends_an_offer_whose_cancellation_a_fork_has_undone`
- **Found by:** a model that wrote none of the code

An offer is cancelled with an added coin. A restore reads it as cancelled, and locks. A fork replaces that coin, and a buyer takes the offer.

**Cause.** Only an order signed the spare cancellation from [the reserve](../offer-reserve.md), and only for an offer that was still open. The spare was lost with the first copy's file.

**Fix.** While a wallet is unlocked, its node signs a spare for each offer that another copy has ended with an added coin in the last 1,400 blocks. The ledger no longer has that entry, so the check before signing
goes by the amount in the history. A wallet that was never unlocked after its restore can't sign one.
