# release-hides-recent-trades: A node that starts from a release knows no recent swaps, and warns of no price

- **State:** open
- **Test:** `tests/open-bugs/release-hides-recent-trades.py`
- **Found by:** a model that played a desk's week

No fix has been tried.

**Promise:** M13 (a preview warns of a price over 10% worse than the median of the last 25 swaps).

**Steps:** No fault. A swap is mined. 170 blocks later the maintainer ships a release, and a new trader starts from it. The trader previews a sale at 1% of that swap's price, as after typing one token's price into `--for`.

**Got:** No warning, while an older node says "99% below that of recent swaps". `/v1/market/trades` gives no trades, with `complete: true`. A node that jumps to a release after an absence gives the same empty list.

**How often:** Every run, until a swap is mined above the snapshot.

**Cause:** `crates/node/src/market/trades.rs:65` stops at the first block whose bundle the node lacks, and leaves `complete` true. Nothing fetches those blocks, and the preview does not say that it could not compare the price.
