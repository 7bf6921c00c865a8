# stop-passes-refused-cancellation-as-delivered: `stop` says nothing of a cancellation that every provider refused

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/handover.rs::a_stop_names_an_item_that_providers_refuse_and_then_takes_no_order`
- **Found by:** a model that checked its record of clients' requests

Providers refused a cancellation in a fee spike. `kestrel stop` named no item, and the offer was sold.

**Cause.** One list said both what a stop waits for and what it names, and any verdict took an item off it.

**Fix.** A stop waits for verdicts, and names each item with a transaction that providers have not accepted.
