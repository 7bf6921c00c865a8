# index-rebuild-sends-wallets-for-blocks: An honest provider's index rebuild sends idle wallets for whole blocks

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/rebuilding.rs::a_slow_build_has_no_night_read_whole`
- **Found by:** a model that followed up leads

A provider returned after 500 blocks and rebuilt its index. Idle wallets each downloaded 13 to 18 MB of blocks that they had already searched.

**Cause.** Whole blocks stood in for up to 1,024 blocks of any provider without a commitment.

**The first fix.** A provider that is building its index gets up to seven minutes, and a second for each 50 blocks that it lacks.

**What that left.** A slower build still has blocks read whole. Waiting without end would let one liar hold every total, and [no rule can bound both the time and the bytes](../hearings.md#why-no-rule-meets-the-aim).

**What failed.** Going on without such a provider [let liars hide a payment](rebuilding-provider-lets-liars-hide.md), and was taken out.

**Fix.** [The monitors' root](../monitors-root.md) ends the wait with no whole block. Without monitors the wallet reads on a ration, of which a build of four minutes costs 2 MB at most. A much slower build still has its blocks read.
