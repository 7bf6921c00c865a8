# full-book-keeps-replaced-ladder: a full book keeps a ladder that its maker has replaced

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/listings.rs::a_sheet_that_outgrows_its_room_takes_the_old_prices_off_the_book_until_it_fits`
- **Found by:** a model that tested the clients on the real programs

A maker replaced one bid by twelve lower ones. The longer sheet had no room, so takers still saw the old bid.

**Cause.** A book that refuses a longer sheet keeps the shorter one, and the maker only noted the obstacle.

**Fix.** A maker whose sheet has outgrown its room publishes the withdrawal, which fits wherever the old sheet did. Its quotes read paused, and it publishes them anew at each block. Having books drop the old sheet would reach only the maker's neighbours, since they pass on nothing that they refuse.
