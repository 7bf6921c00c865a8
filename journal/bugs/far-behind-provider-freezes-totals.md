# far-behind-provider-freezes-totals: a provider that is over 4,000 blocks behind sets every base-coin total back for good

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/annexes.rs::a_provider_that_is_too_far_behind_to_be_placed_is_stuck`
- **Found by:** a model that tested the fixes to the wallet's figures

One of three providers came back with its full node 4,500 blocks behind. The total went back to that old block, and stayed there. The fix of [hidden-coin-total-claims-to-be-right](hidden-coin-total-claims-to-be-right.md) had caused it.

The node tells the wallet where a stuck provider's chain leaves its own. It had no such place once its headers were trimmed above that provider's tip, and no place read as "keeps up". Such a provider is now stuck at height 0, and so is one whose tip the node has never been able to place.

The case that first showed it passes, with its trigger and without.
