# full-book-calls-dropped-lots-listed: offers that a full book has left out read as listed

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/listings.rs::of_two_offers_for_the_books_last_slot_one_reads_paused`
- **Found by:** a model that tested the clients on the real programs

After any block that freed one slot, 95 offers that were in no book lost their note, and a limit order counted them as listed.

**Cause.** The seller foretold for each offer alone whether it would fit, and only once a block.

**Fix.** The book notes each of the node's own offers that it refuses or pushes out, until it takes that again, and the history reads those notes.
