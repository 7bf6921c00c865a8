# one-dissenter-stops-all-signing: one provider's dissent from each new block stopped every synced wallet from signing

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/totals.rs::a_wallet_signs_at_the_block_below_one_that_a_dissent_has_taken_back`
- **Found by:** a model that reviewed the design

A dissent takes the shown block back by one. The wallet's tip never went down, and it signed only when the two were equal, so 24 of 24 orders were
refused.

The wallet now follows the node down to an ancestor, as in a reorganisation. It goes at most 6 blocks below the highest block that it ever followed,
so no swap that was final leaves the history. A node that confirms a lower block still is stale by the wallet's own evidence, and nothing is signed
there. Signing at the lower block while the history stayed above was the other option. It would have kept two current blocks, and gone on calling a
payment confirmed in a block that may be invalid.

The cost is that a dissent shows in the history: a `reorganisation` event, items of the withdrawn block read `reorged`, and an item at depth 6 reads
`confirmed` until the node is back. The case passes, with and without its trigger.
