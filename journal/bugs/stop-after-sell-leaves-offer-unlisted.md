# stop-after-sell-leaves-offer-unlisted: `sell` followed by `stop` leaves an offer that is never listed and never ends. So do a limit order's lots

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/handover.rs::a_stop_waits_until_providers_have_a_new_offer_or_names_its_item`
- **Found by:** a model that checked a record of clients' calls

`kestrel sell --minutes 10 --yes && kestrel stop` mostly left an offer that was mined, but never listed and never ended.

**Cause.** A stop waited only for takers' swaps, and took about 30 ms. The handover began after 50 ms.

**Fix.** A stopping node waits until every current provider has taken its offers and endings, or has refused them four times, and until each of the wallet's transactions has a verdict. That covers `cancel && stop` too.
It waits for 10 s at most. `kestrel stop`, the reply to `POST /v1/stop` and the log name the items that no provider has confirmed.

**Cost.** A stop just after an order takes a few round trips longer, and 10 s if a provider hangs just then.
