# listing-crosses-restaking-maker: just after a block, a listing could cross a maker that had traded in it

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/checks.rs::a_maker_whose_stake_the_last_block_has_spent_still_counts_against_a_new_bid`
- **Found by:** a model that checked a record of clients' calls

A maker saw the block with its fill 1.5 s late. Meanwhile a bid at twice its ask was listed, and a stranger took both.

**Cause.** A block that spends a sheet's stake takes its quotes out of the book until the maker lists again. Orders waited for that, and the crossing check did not.

**Fix.** The check counts those quotes for the same 3 s. A listing that would cross one first waits for the new sheet, since the block may have filled the quote.
