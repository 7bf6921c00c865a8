# restart-cancels-returned-quote: a restart makes an open quote read cancelled, and reopens it under another id

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/quotes.rs::a_restart_keeps_the_item_of_a_quote_that_a_refused_fill_has_brought_back`
- **Found by:** a model that tested the market

Providers refused a quote's last fill, and the quote returned as a new item. After a restart that item read `cancelled`, and the quote was open as a third. Release 0.5.0 does the same.

**Cause.** The wallet saved only the verdicts on what it no longer sent. After a start, a refused swap counted as traded until providers answered again.

**Fix.** It saves every refusal, and the acceptance that ends one.

**Cost.** One write whenever a transaction's refusal begins, ends or changes its cause.
