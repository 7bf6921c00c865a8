# K7: liars can hide a restore's base coin from before the token's genesis

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/older.rs::no_total_lacks_older_coin_while_the_only_honest_provider_indexes_those_blocks`
- **Found by:** a model that read the project's journal and docs

It struck words that another BIP86 wallet used before the token existed. [Every restore left that coin out](restore-misses-coin-before-genesis.md).
Once restores [searched those blocks](../older-coin.md), liars could still hide such a payment while every honest provider was indexing them, or was slow. With two liars, real nodes gave a total of 0 for 50,000.

**Cause.** That search went on without a provider after 45 s of silence or four minutes in all, although the node heard it.

**Fix.** A provider that is heard and current keeps its say, as it does over later blocks. Its commitment now covers the older blocks, so a helper can answer for it. Failing that, the wallet reads them whole.

**Cost.** A provider that neither answers for those blocks nor commits to them [holds every restore's base-coin total](silent-provider-holds-older-coin.md).

A node that hears no current, honest provider with those blocks [can be misled about any block](hidden-deposit-total-has-no-caveat.md), and so about these too.
