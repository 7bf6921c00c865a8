# clock-put-right-hides-quote: a maker that restarts with its clock set back reads open, and nobody can take its quote

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/restarts.rs::a_maker_that_restarts_with_its_clock_set_back_replaces_its_old_sheet`
- **Found by:** a model that tested the market

A sheet's serial came from the clock, and a leaf has no book in which to find its last one. So every book kept the old sheet, whose key the maker no longer had.

The wallet now saves each serial. That costs one write for each sheet, and wallet journal 2 has one more record.
