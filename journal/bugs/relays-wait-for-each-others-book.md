# relays-wait-for-each-others-book: relays that look at the book together refuse every quote

- **State:** fixed
- **Test:** `crates/market/tests/market/spreading.rs::relays_that_look_together_know_an_empty_book_at_once`
- **Found by:** the lab

Eight healthy traders had every listing refused with `unsynced`. A relay called itself unsure of the book while any of its comparisons was open, until a quorum of sure peers had answered.
A trader's look opens comparisons, and a silent peer keeps one open. So relays that looked together were all unsure, and none counted another's answer.

**Fix.** A relay with an empty book stays sure until a peer is known to have listings. The check of a quote's price also accepts the rows of an unsure carrier, after waiting up to 3 s for sure ones.
Relays that hold listings and have no sure peer can still keep each other unsure. That delays a quote by those 3 s, and no longer stops it.

The lab met this while a listing needed a quorum's rows. Under that rule, `tests/scenarios/market.toml` had 26 of 32 listings refused without the fix, and none with it. Once one sure peer sufficed, the scenario passed without the fix too. Each figure is from one run.
