# rescan-beside-rebuild-reads-whole-past: A rescan downloads the whole chain while one honest provider rebuilds its index

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/rebuilding.rs::a_slow_build_has_no_long_search_read_whole`
- **Found by:** a model that followed up leads

A rescan downloaded 13.6 MB of a chain of 14.2 MB, while one honest provider rebuilt its index.

**Cause.** A rescan or a restore could read any number of blocks whole for a provider without a commitment.

**The first fix.** A provider that is building its index gets six to seven minutes, and a second for each 50 blocks that it lacks.

**What that left.** A slower build still has blocks read whole. Waiting without end would let one liar hold every total, and [no rule can bound both the time and the bytes](../hearings.md#why-no-rule-meets-the-aim).

**What failed.** Going on without such a provider [let liars hide a payment](rebuilding-provider-lets-liars-hide.md), and was taken out.

**Fix.** [The monitors' root](../monitors-root.md) ends the wait with no whole block. Without monitors the wallet reads on a ration, of which a build of four minutes costs 2 MB at most. A much slower build still has its blocks read.
