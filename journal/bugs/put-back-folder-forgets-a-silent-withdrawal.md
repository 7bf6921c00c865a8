# put-back-folder-forgets-a-silent-withdrawal: a disk image that is put back lists a quote whose withdrawal no provider holds

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/restarts.rs::a_folder_that_is_put_back_lists_no_quote_that_was_withdrawn_or_changed_since`, `tests/market/providers.rs::a_disk_image_that_is_put_back_lists_no_withdrawn_quote`
- **Found by:** a model that fixed the market

This is the rest of [put-back-folder-forgets-a-withdrawal](put-back-folder-forgets-a-withdrawal.md). The known cases in which the node could reach an honest provider are fixed, as [sheets-lose-a-withdrawal](sheets-lose-a-withdrawal.md) and [old-folder-counts-past-a-withdrawal](old-folder-counts-past-a-withdrawal.md) tell.

A copy of the folder [is noticed](put-back-folder-skips-events.md) and ends its quotes, unless it keeps the times at which its files were made. For a disk image two cases are left, and each has two worlds that give the node the same bytes.

- A node is stopped with a quote open, and started an hour later. Another ran for that hour with no network, withdrew the quote, and had its disk put back. Both start from the
  same files and hear the same from every provider.
- A node starts, and some providers say that its folder is the newest while the rest are silent. In one world the silent ones are down for the day. In the other they hold a withdrawal that the rest
  never got or deny. The node ends the quote when one of them answers, and the quote can trade until then.

In the first world of each pair the quote must be listed, since quotes survive a restart and a provider's outage. Refusing a withdrawal that can't be announced would leave a quote open against
its owner's will. The quote expires within a day.

Revisions and stamps have since been removed. [A restart pauses quotes](../paused-quotes.md), so no folder lists one by itself.
The argument above failed in its premise, that a quote must be listed after a restart.
