# hidden-batch-reads-as-receipt: other software's payment can read as a receipt while liars hide its coin

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures.rs::other_softwares_payment_from_a_deposit_that_liars_hide_does_not_read_as_a_receipt`
- **Found by:** the model that fixed [hidden-sweep-reads-as-receipt](hidden-sweep-reads-as-receipt.md)

Other software with the same words pays a stranger and one of the wallet's receiving addresses at once, with no change, while most providers hide the coin that it spends. The item reads as a receipt until its block is whole. The total is right.

Until the last provider answers, the wallet has the same bytes as for an ordinary deposit. To wait for that provider would cure it, and would let one that stalls blank the amount of every deposit in every wallet, which is worse.
A cure without that cost would have providers prove the parents of a deposit's inputs, which they can't find without an index of all transactions.
