# slow-full-node-leaves-deposit-open: with slow full nodes, a deposit that a deep fork has killed stays open

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/ancestors.rs::a_payment_ends_though_a_slow_provider_reads_few_abandoned_blocks_for_each_call`
- **Found by:** a model that tested the core

A fork of 16 blocks or more replaced a deposit's parent, and every full node took 0.45 s for a block. The deposit still read `reorged` 24 blocks later. No total was wrong.

**Cause.** A provider gave no answer once its walk down the abandoned branch had taken 2 s, and relied on its cache of 16 blocks to get further in the next call. A walk has 16 blocks too, and the wallet asked again only at the next tip, whose block pushed the walk's first out of the cache.

**Fix.** The provider answers with what it has walked, and the wallet goes on from there at once. The test shows the wallet's half. The provider's half was checked with the finder's script, on real processes.

**Cost.** A lying provider can make a wallet ask it once for each block down to the fork, where it was once for 16.
