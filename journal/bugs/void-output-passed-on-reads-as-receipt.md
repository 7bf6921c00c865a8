# void-output-passed-on-reads-as-receipt: a restored history listed tokens that never moved, if other software put a void output into a transfer

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/guesses.rs::a_void_output_that_other_software_passed_on_whole_is_not_restored_as_a_receipt_of_tokens`, `crates/wallet/tests/trading/guesses.rs::a_restore_states_no_wrong_amount_after_random_void_payments_and_other_softwares_transfers`
- **Found by:** a model that tested the core and the figures

This was left of [void-transfer-reads-as-receipt](void-transfer-reads-as-receipt.md). A stranger paid a token address with a void transfer that claimed 500,000 KST.
Other software with the wallet's keys believed that, and signed a transfer of those tokens, which was void too. After a restore from the words, the history listed 500,000 KST as received. The balance was right.

Kestrel puts only outputs with entries into a transfer, but the restore never checked that the transfer was Kestrel's. It now believes an amount only if a transfer with Kestrel's exact layout made or spent the output,
or if an entry descends from it. [The entry on restored amounts](../restored-amounts.md) has the options and what is left.
