# shortlists-fill-providers-lines: at 1,250 orders a second, 156 of 165 bought nothing

- **State:** fixed
- **Test:** `crates/market/tests/market/shortlists.rs::a_preview_and_its_order_ask_providers_once_and_get_each_listing_once_at_most`
- **Found by:** a model that played `scenarios/scaled-orders.toml`

Every provider sent each buyer the same 32 listings, for the preview, for the order, and for each further try. Their answers about coins then came too late.

**Fix.** A shortlist names its listings by their ids. [The journal](../order-cost.md) has the trace and the bytes. It also says why that scenario still misses its limit while its providers' members are scaled.
