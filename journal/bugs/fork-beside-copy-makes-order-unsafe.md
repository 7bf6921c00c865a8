# fork-beside-copy-makes-order-unsafe: after a fork beside a restored copy, an order is refused as unsafe

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/random_copies.rs::a_fork_beside_a_restored_copy_gets_no_payment_refused_as_unsafe`
- **Found by:** the wallet's random tests, with seeds 9004, 9008, 9009 and 9011

A fork removed an offer's opening and its cancellation, both from before a restore. The wallet's new cancellation got "it would spend a token output as plain coin". Nothing was signed, so the offer could be taken again.

**Cause.** No replay had shown the opening, and the ledger no longer had its output. The wallet took the unknown amount for zero, and drafted a plain spend.

**Fix.** It takes the amount that the opening's payload names, as it already did for a payment's cancellation. The check before signing replays the opening to test that.
