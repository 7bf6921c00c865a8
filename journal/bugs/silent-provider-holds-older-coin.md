# silent-provider-holds-older-coin: One provider holds a restore's base-coin total over the blocks before the genesis

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/older.rs::a_silent_provider_that_commits_to_no_older_block_holds_no_metered_total`
- **Found by:** a model, as the cost of [a fix](liar-revives-older-coin.md)

A wallet with coin from before the genesis had no base-coin total while a provider that it heard did not answer for those blocks. Release 0.5.0 gave it a total that was too low. The wallet signs meanwhile, and gives its KST.

**Cause.** Providers signed no commitment to those blocks, so no other could answer for one.

**The first fix.** A helper now [opens that provider's commitment](../older-coin.md).
If none can, the wallet reads the blocks whole.

**What that left.** A provider may answer nothing, and commit to none of those blocks or to false ones. Since the fix of [K7](K7.md), it then holds the total of every restored wallet, and moving older coin no longer ends that.
For a million blocks the wallet waits 28 hours of running time, and then reads 300 GB. It reads no more than 1,024 on a metered line, or for a provider that has joined or returned, and waits until that one answers or the maintainer drops it.
An honest provider that is still indexing sends the same, so [no rule can bound both the time and the bytes](../hearings.md#why-no-rule-meets-the-aim).

**Not tried.** Those blocks never change, so the network file could pin their parts' roots, signed like a release. Any one provider could then prove a whole search. That changes what providers sign for a release, and has not been built.

**Fix.** With [one search of tables](../search-by-tables.md), the older blocks are the lower part of the same tree. [The monitors' own root](../monitors-root.md) stands in for one that lacks them or does not open, and the provider then counts as unheard. No older block is read whole for it.
