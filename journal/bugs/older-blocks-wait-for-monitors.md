# older-blocks-wait-for-monitors: Without monitors, one provider holds a restore's base-coin total for ever

- **State:** fixed in part
- **Test:** `crates/wallet/tests/trading/figures/older.rs::a_provider_that_never_indexes_the_older_blocks_holds_only_the_total`
- **Found by:** a model that gave [the monitors' root](../monitors-root.md) a second reading

A provider is heard, and its root never reaches the blocks before the genesis. A restored wallet then has no base-coin total until the maintainer drops that provider. It signs meanwhile, and gives its KST.
Release 0.6.0 read those blocks after 28 hours.

It happens whenever two monitors do not agree on a root: the roster lists fewer, they are still building, the node runs with `--monitors false`, or [one of them names another root](two-monitors-outvote-the-third.md).
A gap of over a day after the genesis is read, but slowly. Relays give one wallet about 190 MB and then 32 KB/s, so a month of 0.3 MB blocks takes about two days (calculated).

**Cause.** The wallet reads no block from before the genesis whole, and relays ration the later ones.

**Why they are not read.** Those blocks are about 300 GB on Litecoin, which is over three months at that rate. A larger ration lets one provider turn every restore against the honest ones.

**The fix.** The restore has a figure at once, as the balance's [`found`](../last-sure-block.md). `total` and the exports still wait for that provider or for two monitors, since it may be the only honest one.
