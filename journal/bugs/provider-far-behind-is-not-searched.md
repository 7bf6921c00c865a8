# provider-far-behind-is-not-searched: a provider that is far behind is not searched for blocks that the others have pruned

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/pruned.rs::a_provider_that_is_far_behind_is_searched_for_the_blocks_that_the_others_have_pruned`, `crates/wallet/tests/trading/figures/pruned.rs::a_provider_that_has_only_some_of_the_pruned_blocks_starts_no_rescan`
- **Found by:** a model that read the wallet's search

The only provider with the old blocks was over 16 blocks behind. The wallet kept its gap, so its base-coin total was unknown and the deposits in those blocks could not be spent. It also began a rescan again and again, and signed nothing during each.

| Cause | Fix |
|---|---|
| A lookup failed unless its answer came near the node's tip | For a provider that is stuck, it need only reach the block that the provider has signed |
| The search stopped waiting for that provider before its blocks had moved the front, and so called them lost | The provider is exhausted only once the front has come that far too |
| A provider that had lapsed was not asked whether it had its blocks again | It is asked like any other |
| A provider that had only the start of a gap caused a rescan, which left the same gap | A provider that is stuck below the gap's end is not asked that |

The case was not run on real nodes.
