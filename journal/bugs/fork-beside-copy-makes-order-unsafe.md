# fork-beside-copy-makes-order-unsafe: after a fork beside a restored copy, an order is refused as unsafe

- **State:** open
- **Test:** `crates/wallet/tests/trading/random_copies.rs::a_fork_beside_a_restored_copy_gets_no_payment_refused_as_unsafe`
- **Found by:** the wallet's random tests, with seeds 9004, 9008, 9009 and 9011

The order gets "it would spend a token output as plain coin", and nothing is signed. The cause is not traced, and no fix has been tried.
