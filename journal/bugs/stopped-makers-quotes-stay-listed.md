# stopped-makers-quotes-stay-listed: a maker's quotes stay in the book after a clean stop

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/restarts.rs::a_maker_that_stops_takes_its_quotes_off_the_book_first`
- **Found by:** a model that tested the market

The sheet stayed for up to 12 blocks. A stopping node now publishes the withdrawal that it signed with the sheet, and gives it 2 s to get out.
