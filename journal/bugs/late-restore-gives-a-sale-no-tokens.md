# late-restore-gives-a-sale-no-tokens: during a restore, a sale can read as moving no tokens

- **State:** open
- **Test:** `crates/wallet/tests/trading/random.rs::a_restore_that_lacks_an_offers_opening_does_not_say_that_its_sale_moved_no_tokens`
- **Found by:** the wallet's random tests, on two fresh seeds

A restored wallet that was still searching listed a mined transaction with `tokens: 0`, although it had moved some. In one case the item had the kind `unknown`, and in the other `receive`. The history said that it was incomplete, and the KST total was right.

Both look like a sale whose token input the wallet has yet to find, so that only its proceeds are counted. That was not traced, and no fix has been tried. The amount should be unknown.
