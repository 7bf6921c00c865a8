# batch-blanks-restored-amounts: a restored wallet lacked the amounts of a batch

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::two_hundred_payees_are_paid_in_one_block_for_what_the_preview_said`
- **Found by:** a model that tried to lose money with restored and copied wallets

A restore believes the amounts of a transfer that has [Kestrel's layout](../restored-amounts.md), and that layout had one payee. A list that began with base coin also had the form of a swap.
The layout now has any number of payees, and each transaction of a batch pays its tokens first.
