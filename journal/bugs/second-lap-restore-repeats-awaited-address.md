# second-lap-restore-repeats-awaited-address: after 500 deposits, a copy of a wallet gives out an unpaid invoice's address

- **State:** open
- **Test:** `crates/wallet/tests/trading/succession.rs::a_copy_repeats_no_unpaid_address_of_a_later_lap_before_the_last_paid_one` and `a_restore_repeats_no_address_though_invoices_were_paid_a_lap_late`. `a_disk_image_repeats_no_unpaid_address_of_a_later_lap` is expected to fail
- **Found by:** a model that tested the operator's tools

A shop had come round its ring, and was restored from its words or a backup. It gave out the addresses of unpaid invoices that lay before the last paid one.

**Cause.** Each of those addresses still had the first lap's payment, and so counted as free. A payment moved the wallet's place only if it lay within 20 keys, and marked none of the keys that it passed.

**Fix.** Before a restored or copied wallet first hands out an address, it walks the ring along the payments that it has learnt since, in the order of the chain. It takes a second payment to an unlabelled address for a new payer's, and withholds every key that was free by then, since the shop may have gone round unseen. It saves the result.
Only fresh addresses are withheld. A second reader saw that the usual address would otherwise never change (`a_restored_wallets_usual_address_goes_on_round_the_ring_though_fresh_ones_are_withheld`).

**Cost.** A shop that is restored in a later lap gets `no_fresh_address` almost at once. So does one near the ring's end whose payer has paid an unlabelled address twice. A payment frees an address, and `reclaim` uses withheld ones. The wallet's file has a new record.

| Other option | Verdict |
|---|---|
| Withhold only the keys on the way to the paid one and those that were free before it, or all once a quarter of the ring is awaited | It left most restored shops their addresses, but repeated one when invoices were paid a lap late |
| Reuse addresses in an order that the chain fixes | It closes that row too, but keys are promised in the ring's order, and 0.5.0 has used that |

**What remains.** In each case the chain and the file are the same as if the address had not been handed out.

| Case | What looks the same |
|---|---|
| A disk image, or a copy that has already handed out an address | The only copy, whose payer has paid twice |
| None of the ring's last 20 keys had been paid | Any wallet in its first lap that is paid twice at one address |
| The last paid address has a label in the backup, which was removed later | That payer has paid again |

A second reader upheld that only for a disk image. A known copy could close the other rows by withholding every address after any second payment. That has not been built, since it would refuse ordinary restores in the first lap, and shops whose regulars have labels.
