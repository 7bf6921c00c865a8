# older-folder-erases-a-withdrawal: an older folder erases the providers' record of a withdrawal, and a newer one then sells

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/restarts.rs::a_withdrawal_outlasts_an_older_folder_and_then_a_newer_one`
- **Found by:** a model that tested the market

Two copies of a folder were older than a withdrawal. The older one was put back, rightly ended its quote, and published an empty sheet with its own low revision. That
replaced the withdrawal's sheet. The newer copy was put back next, saw nothing later than itself, and listed the quote.

A wallet that is shown a later revision now saves it and counts on from there. Wallet journal 2 has one more record for that.

A copy with no running quote does not ask the providers. If its owner posts a new quote, that still replaces the withdrawal's sheet with a lower revision. No provider then holds the
withdrawal, which is [put-back-folder-forgets-a-silent-withdrawal](put-back-folder-forgets-a-silent-withdrawal.md).
