# pruned-helpers-cost-every-block: One block below the helpers' oldest part has the whole search read whole

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/pruned.rs::pruned_helpers_answer_for_blocks_below_their_oldest_part`
- **Found by:** a model that tried to break a fix; no release had it

Two providers were pruned, and the third was too busy for lookups. The wallet read 1,287 blocks whole, where 273 lay below the helpers' oldest part.

**Cause.** The hearing's finding that nothing can be opened outlasted the blocks that it was about.

**Fix.** It does not count while a helper has agreed to open the next block.
