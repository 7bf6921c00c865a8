# mined-deposit-reads-conflicted-with-no-fork: a step back fails a miner's reward or a payment out of MWEB

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/news.rs::a_step_back_fails_no_reward_and_makes_no_news_until_another_block_takes_its_place`
- **Found by:** a model that tested 0.7.0

One provider's dissent took a node back two blocks. The rewards in them read `conflicted`, and the news said that they had failed, though no block was replaced.

**Cause.** The wallet took a step back for a fork, and such a transaction ends with its block.

**Fix.** The wallet saves the blocks that it has only stepped back from. Their transactions read `reorged`, and end or make news only once the chain has another block in the place of one. The events and the feed of deposits still tell of the step back, since the history's block goes down.
