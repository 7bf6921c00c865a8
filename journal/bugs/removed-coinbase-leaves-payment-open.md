# removed-coinbase-leaves-payment-open: What descends from another's removed coinbase stays open

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/ancestors.rs::what_descends_from_a_strangers_reward_ends_only_if_the_new_chain_has_another_coinbase`
- **Found by:** a model that tested the market

A miner paid a shop from a reward, and a fork of 103 blocks replaced the reward's block. The deposit and a bill paid from it stayed `reorged` for good.

**Cause.** An item ends when the chain has a rival of an ancestor. A coinbase spends nothing and so had no rival, and the wallet dropped it when a provider showed it.

**Fix.** A coinbase names its height (BIP34), so its rival is the chain's coinbase of that height. The wallet asks for that with its Merkle branch, and ends the item while that block is on the chain.
Taking the old block's loss for proof would be wrong, since a miner can put the same coinbase into two rival blocks.

**Cost.** Providers answer one more query, `Coinbase`, and the wallet's file has one more kind of record.
