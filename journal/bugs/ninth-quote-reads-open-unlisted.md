# ninth-quote-reads-open-unlisted: a ninth quote left the book and still read open

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/changes.rs::one_quote_too_many_reads_paused`
- **Found by:** a model that tested the market

A failed fill can bring a quote back beside 8 others, and a sheet holds 8. The one that is left out now reads paused, with the reason, until another
ends. The case passes, with its trigger and without.
