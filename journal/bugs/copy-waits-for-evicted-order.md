# copy-waits-for-evicted-order: an older folder holds coins for an order that has left every mempool

- **State:** open
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_copy_gets_its_coin_back_once_no_mempool_holds_the_order_whose_key_it_has_refused`
- **Found by:** a model that tested the fixes

A copy refused the key of an unmined order, which then left every mempool. Its coins were still `waiting` 300 blocks later, and the key was still refused. A restart of the node frees both.

**Cause.** The fix of [copy-replaces-order-it-calls-placed](copy-replaces-order-it-calls-placed.md) holds those coins until a block spends them, and a provider is asked for its mempool only once after a start.
That fix stays, since a payee who silently gets nothing is worse.

**To try.** Ask again at each block while a list still names an order. The old list must stand until the search has reached the new one's tip, or an order that has just been mined would look unused. No fix has been built.
