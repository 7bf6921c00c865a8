# first-lap-restore-repeats-invoice: a restore gives out an open invoice's address

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/addresses.rs::every_known_copy_refuses_until_it_is_told_where_to_resume`
- **Found by:** a model that reviewed the wallet

A restore went on after the last paid address, where the original's open invoices were.

**Fix.** A known copy refuses until it is told where to resume, and a shop can name each index. [The journal](../one-payer-per-address.md#what-remains) says what no wallet can see.
