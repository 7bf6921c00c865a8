# returning-provider-holds-coin-total: One returning provider takes the base-coin total back, and holds it

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/rebuilding.rs::a_provider_that_returns_without_its_index_holds_no_total`, `crates/wallet/tests/trading/figures/long_gaps.rs::a_provider_that_returns_without_its_index_holds_no_total_for_long`
- **Found by:** a model that followed up leads

A provider returned after 1,100 blocks without its index. The total went back to where the wallet had left that provider, and stayed there.

**Cause.** A provider keeps its say while it is heard, and the wallet reads no long past whole for one that returns. The total is right for its block, and the wallet signs.

**What failed.** Going on without such a provider [let liars hide a payment](rebuilding-provider-lets-liars-hide.md), and was taken out. It seems that [no rule can bound both the time and the bytes](../hearings.md#why-no-rule-meets-the-aim).

**Fix.** With [one search of tables](../search-by-tables.md), a provider that returns with the root that the wallet has searched vouches for its whole absence at once.
One that returns without its index holds the total until [somebody has read those blocks](../monitors-root.md). With monitors that takes about 5 s. Without them the wallet begins after a minute, on a ration of bytes that doubles each minute, so 1,100 blocks of 0.3 MB would take twelve minutes or more.

Since [the last sure block](../last-sure-block.md), the wallet reads no long gap whole. `found` and payments go on, and without two monitors the total waits, as [older-blocks-wait-for-monitors](older-blocks-wait-for-monitors.md) says.
