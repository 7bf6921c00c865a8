# second-lap-restore-repeats-awaited-address: after 500 deposits, a copy of a wallet gives out an unpaid invoice's address

- **State:** open
- **Test:** `crates/wallet/tests/trading/succession.rs::a_copy_repeats_no_unpaid_address_of_a_later_lap_before_the_last_paid_one`. `a_disk_image_repeats_no_unpaid_address_of_a_later_lap` and `a_restore_repeats_no_address_though_invoices_were_paid_a_lap_late` are expected to fail
- **Found by:** a model that tested the operator's tools

A shop had come round its ring, and was restored from its words or a backup. It gave out the addresses of unpaid invoices that lay before the last paid one.

**Cause.** Each of those addresses still had the first lap's payment, and so counted as free. A payment moved the wallet's place only if it lay within 20 keys, and marked none of the keys that it passed.

**Fix.** Before a restored or copied wallet first hands out an address, it walks the ring along the payments that it has learnt since, in the order of the chain. It takes a second payment to an unlabelled address for a new payer's, and withholds the free keys on the way there.
It also withholds those that were free before that address was, and all of them once a quarter of the ring is awaited, since the shop may then have gone round unseen. It saves the result.

**Cost.** The chain does not tell a new payer from one who pays twice. So a payer who paid an unlabelled address again can leave a restored shop with `no_fresh_address`. A payment frees an address, and `reclaim` uses withheld ones. The wallet's file has a new record.

| Other option | Verdict |
|---|---|
| Withhold every paid address after any restore with a second payment | It closes the rows below for a wallet that knows itself to be a copy, but no restored shop could write an invoice. Owners would reclaim as a habit |
| Reuse addresses in an order that the chain fixes | It closes that row too, but keys are promised in the ring's order, and 0.5.0 has used that |

**What remains.** In each case the chain and the file are the same as if the address had not been handed out.

| Case | What looks the same |
|---|---|
| A disk image, or a copy that has already handed out an address | The only copy, whose payer has paid twice |
| None of the ring's last 20 keys had been paid | Any wallet in its first lap that is paid twice at one address |
| The last paid address has a label in the backup, which was removed later | That payer has paid again |
| An invoice was paid after the shop had gone most of the way round | A shop that is one lap further back |

A second reader upheld that only for a disk image. For a known copy, the first option is a fix that has been turned down for its cost.
