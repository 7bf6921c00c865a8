# open-calls-unsearched-deposits-listed: after `deposits open`, blocks are called complete before they are searched for the new addresses

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/desk.rs::no_block_is_called_complete_before_it_is_searched_for_newly_opened_addresses`
- **Found by:** a model that tested the core

A restored desk opened its addresses at block 121. While the search stood at block 0, the feed and the history lacked a deposit of block 21, and gave `incomplete_from: 122`.

**Cause.** A rescan keeps the height that the earlier search had reached, so that known amounts stay known. `incomplete_from` went by that height too, though the earlier search had fewer keys.

**Fix.** `incomplete_from` goes by the rescan under way alone, whatever has started it. Dropping the kept height would also have taken back the amounts of deposits that a desk has credited.

**Cost.** During a rescan with the same keys, `incomplete_from` is lower than it need be.
