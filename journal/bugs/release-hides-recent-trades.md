# release-hides-recent-trades: A node that starts from a release knows no recent swaps, and warns of no price

- **State:** fixed
- **Test:** `tests/market/previews.rs::a_node_that_lacks_the_blocks_of_recent_swaps_still_warns_of_a_bad_price`
- **Found by:** a model that played a desk's week

A new trader started from a release 170 blocks after the last swap. Its preview of a sale at 1% of that price had no warning, and `/v1/market/trades` called its empty list complete.

**Cause.** The node read swaps only from its own bundles, and stopped without a word at the first block that it lacked.

**Fix.** A preview that meets such a block before it has 25 swaps asks every provider for the latest swaps, each with its Merkle proof. It checks them against its own headers, and joins the answers, so a liar can neither add a swap nor hide one. If nobody answers, the preview says that it could not compare.
`/v1/market/trades` gives `lacks_below`. A preview also no longer gives up reading its own blocks after 200 ms.

Fetching the missing bundles was the other way, but a quiet market would need up to 1,440 of them.

**Cost.** One answer of up to 96 KB from each provider, once for each start. The call `Swaps` is new in wire version 7.
