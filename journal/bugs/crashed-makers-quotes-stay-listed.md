# crashed-makers-quotes-stay-listed: after a crash, paused and withdrawn quotes stayed in every book

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/restarts.rs::a_locked_maker_takes_its_quotes_off_the_book_after_a_crash`
- **Found by:** a model that killed a maker

**Cause.** The empty sheet that withdraws a listing was signed ahead, but only held in memory. A wallet with a passphrase starts locked, and could sign no other.

**Fix.** The wallet saves that signature with each sheet, and every start publishes it. That adds about 110 bytes to each change of a quote, which compaction removes. A copy or a backup of the wallet forgets it, since the listing is another node's.
