# K7: a restore misses base coin from before the token's genesis, and gives a total all the same

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures.rs::a_restore_counts_coin_from_before_the_genesis_or_gives_no_total`
- **Found by:** a model that read the project's journal and docs

It strikes words that another BIP86 wallet used before the token existed. A lite node has no headers below the genesis, and providers index no blocks
there, so nothing can be found or proved in them.

The balance now has `counted_from`, and `kestrel balance` tells a restored wallet's owner what is not counted. That is no fix. Calling every restored
total unknown would be right and useless. The cure is for providers to index the whole base chain, and for nodes to fetch its headers, which was not
tried. The coin is safe, and any BIP86 wallet finds it.
