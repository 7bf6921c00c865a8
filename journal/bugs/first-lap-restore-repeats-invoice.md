# first-lap-restore-repeats-invoice: a restore gives out an open invoice's address

- **State:** fixed in part
- **Test:** `crates/wallet/tests/trading/addresses.rs::every_known_copy_refuses_until_it_is_told_where_to_resume`
- **Found by:** a model that reviewed the wallet

A restore went on after the last paid address, where the original's open invoices were.

**Fix.** A known copy refuses until it is told where to resume, and a shop can name each index. [The journal](../one-payer-per-address.md#what-remains) says what no wallet can see.

**A second reader upholds what remains.** A disk image has the same file and chain whether or not an address was given after it was made. A random index would only make a repeat rarer, and would hide coin from other BIP86 wallets.
A watch-only wallet with no past is in the same position. It could ask every owner for an index, but that would break each program that makes one, to guard only the time before its first payment.
`a_disk_image_or_a_second_watcher_repeats_an_unpaid_fresh_address_but_no_named_one` tests the limit and its remedy.
