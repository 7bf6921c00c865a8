# hidden-batch-reads-as-receipt: other software's payment can read as a receipt while liars hide its coin

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/hidden.rs::other_softwares_payment_from_a_deposit_that_liars_hide_does_not_read_as_a_receipt`
- **Found by:** the model that fixed [hidden-sweep-reads-as-receipt](hidden-sweep-reads-as-receipt.md)

Other software with the same words paid a stranger and one of the wallet's receiving addresses at once, with no change, while most providers hid the coin that it spent. The item read as a receipt until its block was whole. The total was right.

The wallet guessed from the transaction's shape that its inputs were a stranger's. Until the last provider answers, it has the same bytes as for an ordinary deposit. So every plain transaction
with an unknown parent now has an unknown kind and coin leg until its block is [whole](../whole-blocks.md).

That costs availability. While a provider holds the base-coin total at an older block, later deposits of base coin are listed with no amount, and count in the balance's `pending` and `waiting`.
The wait is up to 45 s for a provider that has died, and has no end for one that is heard and never answers. KST and orders don't wait, and nothing changes while every provider answers within 5 s.

A cure without that cost would have providers prove the parents of a deposit's inputs, which they can't find without an index of all transactions.
