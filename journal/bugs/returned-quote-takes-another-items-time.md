# returned-quote-takes-another-items-time: a quote that returned after a failed fill had an unrelated item's time

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/quotes.rs::a_quote_that_a_refused_fill_has_brought_back_has_the_time_of_its_listing`
- **Found by:** a model that checked a record of clients' calls; 0.5.0 has it too

A quote's last fill failed, and the quote came back as a new item. That was dated 600 s in the future. No amount was wrong.

**Cause.** The item took the time of the wallet's newest item, which was a deposit with its miner's time.

**Fix.** It takes the time of the quote's listing.
