# returning-relay-forgets-restaking-sheet: a first sale finds no bid while the only maker changes its stake

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/blocks.rs::a_relay_that_read_the_best_rows_before_the_first_look_waits_for_a_sheet_among_them`
- **Found by:** a model that tested the fix of [first-order-after-block-misses-quote](first-order-after-block-misses-quote.md)

A relay came back after 20 blocks, just as a block had spent the only maker's stake. Its first sale got `no_match` at once in 8 of 8 tries, and the bid was there 2 s later.

**Cause.** The relay had fetched the best rows while it caught up, and had put the maker's old sheet aside to wait for. A first look at an empty book begins a new round of comparisons, and that forgot the sheet. The best rows still counted as fresh and read, so nobody was asked again.

**Fix.** The end of a round no longer forgets those sheets. A sleep does, together with the best rows, and so does the first block after their 3 s. The same case now waits about 1 s and gets the bid in 4 of 4 tries.
