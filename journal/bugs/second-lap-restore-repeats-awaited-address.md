# second-lap-restore-repeats-awaited-address: after 500 deposits, a copy of a wallet gives out an unpaid invoice's address

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/addresses.rs::no_address_comes_again_however_it_is_paid` and `no_invoices_address_is_given_again_across_payments_forks_and_restores`
- **Found by:** a model that tested the operator's tools

A shop had come round its ring, and was restored from its words or a backup. It gave out the addresses of unpaid invoices that lay before the last paid one.

**Cause.** Each of those addresses still had the first lap's payment, and so counted as free.

**What failed.** A copy walked the ring along its payments, and withheld the keys that the original might have given out again. A disk image still repeated addresses, and so did a restore when none of the ring's last 20 keys had been paid.

**Fix.** [There is no second lap](../one-payer-per-address.md).
