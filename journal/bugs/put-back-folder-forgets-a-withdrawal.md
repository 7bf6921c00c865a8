# put-back-folder-forgets-a-withdrawal: a data folder that is put back lists a quote that was withdrawn, or whose fill is not yet mined

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/restarts.rs::a_folder_that_is_put_back_lists_no_quote_that_was_withdrawn_or_changed_since`
- **Found by:** a model that fixed the market

A withdrawal, a new price and an unmined fill are in no block. The node listed whatever its file held, and the sheet that would have shown the file to be
old lapsed after 12 blocks.

Each sheet now carries a signed count of the changes to its maker's quotes, and providers keep the last sheet on each output for two days. After a start
the node asks them before it lists anything, and ends the file's quotes if a sheet has a higher count. One honest provider is enough, and a liar can't
forge such a sheet. The wallet's file has no new record, since the count follows from its records.

The cost is one field in a sheet and one call. After a start, quotes are paused until every provider has answered, or for 3 s once one has.

The count has since [left the sheets](sheets-lose-a-withdrawal.md). What no provider has heard of is [put-back-folder-forgets-a-silent-withdrawal](put-back-folder-forgets-a-silent-withdrawal.md).
