# older-folder-erases-a-withdrawal: an older folder erases the providers' record of a withdrawal, and a newer one then sells

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/restarts.rs::a_folder_that_is_put_back_lists_no_quote_that_was_withdrawn_or_changed_since`, `tests/market/providers.rs::a_disk_image_that_is_put_back_lists_no_withdrawn_quote`
- **Found by:** a model that tested the market

Two copies of a folder were older than a withdrawal. The older one was put back, rightly ended its quote, and published an empty sheet with its own low revision. That
replaced the withdrawal's sheet. The newer copy was put back next, saw nothing later than itself, and listed the quote.

A wallet that is shown a later revision now saves it and counts on from there. Wallet journal 2 has one more record for that.

An older copy that posted a new quote still erased the withdrawal, until [sheets-lose-a-withdrawal](sheets-lose-a-withdrawal.md) was fixed.

Revisions and stamps have since been removed. [A restart pauses quotes](../paused-quotes.md), so no folder lists one by itself.
