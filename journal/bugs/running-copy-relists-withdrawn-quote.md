# running-copy-relists-withdrawn-quote: a copied folder that runs beside the original lists a quote that the original has withdrawn

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/restarts.rs::a_copy_that_runs_beside_the_maker_never_lists_a_withdrawn_quote`
- **Found by:** a model that tested the market

The copy renewed its sheet over the withdrawal 7 blocks later, and the quote sold. Revisions were compared only at a start.

A maker with quotes now asks the providers at each block, and ends its quotes if another copy has a higher revision. That costs a maker one call to each provider for each block.

The copy is another node, so it can still trade until the next block if a taker has its sheet. If both copies change their quotes equally often between two blocks, neither sees the other.

Revisions and stamps have since been removed. [A restart pauses quotes](../paused-quotes.md), so no folder lists one by itself.
