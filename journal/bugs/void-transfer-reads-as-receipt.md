# void-transfer-reads-as-receipt: a restored history listed tokens as received that never moved

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/guesses.rs::void_recoveries_do_not_make_a_void_transfer_a_receipt_of_tokens`, `crates/wallet/tests/trading/guesses.rs::a_void_output_that_other_software_put_into_a_transfer_is_not_restored_as_a_receipt_of_tokens`
- **Found by:** a model that tested the core and the figures

A stranger paid coin to a token address, with a void transfer that claimed 500,000 KST. The owner swept that output with other software, and the stranger sent a void recovery of it.
After a restore from the words, the history listed 500,000 KST as received and final. The balance was right.

A restore has no replay of the past, so it believed a payload's amount if any known recovery named the output. A recovery now counts only if it is mined, keeps the owner, and leads to an output that has the entry or went into a transfer.

The amount was also believed if other software had put the output into a transfer. It is now zero if that transfer was replayed. Otherwise it is unknown if the transfer's own sums belie it.

A transfer whose sums do not belie it was [still believed](void-output-passed-on-reads-as-receipt.md).
Coin that a void transfer has paid to a token address still needs other software to spend it.
