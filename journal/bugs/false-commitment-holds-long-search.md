# false-commitment-holds-long-search: a silent provider with a false commitment holds a restore's base coin

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/unhelpful.rs::a_false_commitment_holds_no_search_of_over_1_024_blocks`, `crates/wallet/tests/trading/figures/unhelpful.rs::a_restore_ends_though_a_silent_provider_commits_to_nothing`, `crates/wallet/tests/trading/figures/unhelpful.rs::a_liar_that_keeps_regaining_a_pruned_block_has_no_block_read_twice`
- **Found by:** a model, while it designed the commitment

A provider answered no wallet, and signed a commitment that no other could open, or none. A wallet then read whole blocks, but at most 1,024. A longer search gave no base-coin total and no CSV until the maintainer dropped that provider. No figure was wrong.

**Fix.** The wallet [reads every block whole](../unhelpful-providers.md#whole-blocks-without-a-limit).

**What remains.** That takes a day or more for two years, and a restore's KST waits too. The wait still has no end on a metered line, or if every other provider has pruned the blocks.
Nor has it an end if the liar [takes the wallet back](newcomer-has-the-chain-read-whole.md) over more than 1,024 blocks that were whole already.
