# fills-freeze-the-stock: a few takers made all of a maker's stock wait for a block

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/stock.rs::six_takers_who_keep_ordering_get_120_fills_in_a_block`
- **Found by:** a model that tested the market

After selling 395 KST, a maker's other 108,358 were `waiting`, and its ask was gone. Takers' change had joined the chains of all its outputs. [The design](../makers.md#keeping-chains-apart) has the causes.
