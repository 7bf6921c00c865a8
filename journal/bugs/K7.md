# K7: liars can hide a restore's base coin from before the token's genesis

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures/older.rs::no_total_lacks_older_coin_while_the_only_honest_provider_indexes_those_blocks`
- **Found by:** a model that read the project's journal and docs

It strikes words that another BIP86 wallet used before the token existed. [Every restore left that coin out](restore-misses-coin-before-genesis.md).

**Fixed in part.** A restore [searches those blocks too](../older-coin.md), and one honest provider that answers for them is enough.

**What remains.** Liars can hide such a payment while every honest provider has pruned those blocks, is still indexing them, or takes over 45 s for an answer or four minutes in all.
The total is then called unsure, and is corrected once one answers.

**Why.** Waiting without end would let one silent provider hold every restored wallet's total. A commitment to those blocks would let others answer for a slow provider, and has not been built.
For one that is still indexing, [no rule can bound both the time and the bytes](../hearings.md#why-no-rule-meets-the-aim).
