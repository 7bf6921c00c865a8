# cancel-ends-reopened-quote: cancelling a fill ended a quote that had been opened again

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/cancelling.rs::cancelling_a_fill_leaves_alone_a_quote_that_has_been_opened_again`
- **Found by:** a model that checked a record of requests

The quote was ended for any item that had ever stood for it. It is now ended only if the cancelled item still does.

The case passes, with and without its trigger.
