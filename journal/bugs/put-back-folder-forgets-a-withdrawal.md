# put-back-folder-forgets-a-withdrawal: a data folder that is put back lists a quote that was withdrawn, or whose fill is not yet mined

- **State:** open
- **Test:** `crates/wallet/tests/trading/claims.rs::a_withdrawal_outlasts_a_folder_that_is_put_back`
- **Found by:** a model that fixed the market

Take a node that is stopped with a quote open and started an hour later. Take another that ran for that hour, withdrew the quote, and had its disk put
back. Both start from the same bytes and see the same chain. The first must list the quote again, since quotes survive a restart. So the second does
too.

The book can't tell them apart, since a sheet lapses after 12 blocks and peers may withhold it. An unmined fill is in no block either, and providers
need not tell of it. The quote ends once that fill is mined, and it expires within a day.

An [independent reading](../changed-checks.md) found that the argument does not cover all of it: providers could keep signed withdrawals, or a quote could wait for its owner after a start. That has not been tried.
