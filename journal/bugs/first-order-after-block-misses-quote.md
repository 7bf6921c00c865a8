# first-order-after-block-misses-quote: a node that was not following the book misses a quote just after a block

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/blocks.rs::a_first_order_just_after_a_block_finds_a_quote_whose_stake_that_has_spent`
- **Found by:** a model that tested the fix of [block-hides-best-quote](block-hides-best-quote.md)

A taker that had just started ordered as soon as it showed the block with the cheap maker's last swap. In 8 of 24 orders it paid a dearer maker 50% more, within its limit and with no warning. After a pause of 2 s it never did.

**Cause.** That block spends the stake of the maker's sheet, and the new sheet takes about 0.4 s. An order waited for it only if its own book had the old one. Carriers left the old one out of their best rows, and still said that they had left out nothing better.

**Fix.** For 3 s after such a block, carriers still give the old sheet: among their best rows, in a shortlist, and beside the answer to a comparison. A node that has not yet compared books keeps the sheets whose stakes its ledger lacks, apart from its book, and an order waits for those as it does for its own dormant ones. That also covers a carrier which has yet to get the block. No message has changed its form.

On real processes, a leaf was restarted and ordered at the next block, while the cheap maker was paused for 1 s. It paid the dearer maker in 12 of 12 orders before the fix, and in none of 12 after it.

**The cost.** The node can't check the signature of such a sheet, so a lying peer can make it wait. That is at most 3 s in a block, and only for sheets that came before the node had the whole book (`made_up_sheets_hold_an_order_once_and_never_enter_the_book`). For those 3 s, old sheets also take places among a carrier's best rows.
