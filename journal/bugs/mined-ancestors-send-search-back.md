# mined-ancestors-send-search-back: one liar sends the search back with the mined ancestors of a refused swap

- **State:** fixed in part
- **Test:** `crates/wallet/tests/trading/ancestors.rs::a_liar_bars_no_order_with_the_mined_ancestors_of_a_swap_whose_coins_full_nodes_have`. `nor_with_those_of_a_swap_whose_coins_they_may_lack` is expected to fail
- **Found by:** a model that read the code

A wallet asks each provider for the abandoned ancestors of a refused swap, and searches up to 1,400 blocks again for their rivals. A liar can show ancestors that are mined, up to 8 times. Orders get `rescanning` during each search.

**Cause.** A txid proves that a transaction is an ancestor, and not that it has left the chain.

**Fix.** The wallet no longer asks if most providers refuse the swap for a rival or for its fee, unless it has seen a fork since. Full nodes have its coins then. That covers lost races and fee spikes.

**What remains.** If most providers say that a coin is missing, the wallet must ask, and the liar can do as before. No answer is wrong. A cure would have providers prove each ancestor under a header with real work that is not on the chain, or let the wallet sign during such a search. Neither has been built.
