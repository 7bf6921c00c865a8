# copys-version-misstates-price: a purchase that another copy's version completes counts its fee as price

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/copies.rs::a_purchase_that_another_copy_has_sped_up_keeps_its_price_and_names_the_fee_that_was_paid`
- **Found by:** the audit

In the run `storm` with seed 2702, a wallet took an offer, was restored from an older backup, and took the same offer again from the same coin. The first transaction was mined,
and the wallet rightly gave it to the new item. That item then had no fee, and a coin leg of -131,028 where -130,466 was acknowledged. The total was right.

`Wallet::fee` gave up on any transaction that this file had not signed and that had a stranger's input. But another copy's version has every input of the one that was signed here.
The fee now follows from that one's fee, the added inputs and the two sets of outputs.
