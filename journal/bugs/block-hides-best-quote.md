# block-hides-best-quote: an order just after a block misses the best live quote

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/blocks.rs::an_order_waits_for_the_sheet_of_a_maker_whose_stake_the_last_block_has_spent`
- **Found by:** a model that tested the market

A bot ordered at each block. In 9 of 20 orders it paid a dearer maker 50% more, and with no second maker it got `no_match`. The cheap quote was open all along.

A sheet stands on one ledger entry, its stake. A block that mines a swap from that entry drops the sheet from every book, and the maker's new one took about 0.4 s to come. The order took the book for complete meanwhile.

The book now notes when a sheet's stake left the ledger. For 3 s after that, an order waits if one of that sheet's quotes would be its choice. A sheet with the same maker's key ends the wait.
The case that first showed it now misses in 0 of 20 orders.

The cost is a wait of up to 3 s after a block if that maker has gone. The book's own rows still lack the quote for that moment. An order on a node that first fetches the book just then had [a fix of its own](first-order-after-block-misses-quote.md).

Keeping the old sheet in the book was not tried, since its maker can't withdraw a sheet whose stake is spent.
