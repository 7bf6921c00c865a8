# shorter-fork-stops-every-search: after a shorter, heavier fork, no provider can answer a lookup

- **State:** fixed
- **Test:** `crates/provider/src/index/tests.rs::the_index_is_whole_after_forks_that_are_longer_or_shorter`
- **Found by:** a model that tested the core

After about 20 heavier blocks had replaced 75, every listing ended 30 blocks below the tip, and no wallet got a total.

**Cause.** The index kept each segment that ended above the tip, for a ledger that is being rebuilt. One that spanned the new tip could not be served, and its heights were never read again.

**Fix.** Once the ledger is at its full node's tip, the index drops the segment that spans that tip.

With [tables](../provider-index.md), the index follows any tip down by its parents, and drops nothing for a fork.
