# returning-provider-holds-coin-total: One returning provider takes the base-coin total back, and holds it

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/unhelpful.rs::a_provider_that_joins_or_returns_has_no_long_past_read_whole`
- **Found by:** a model that followed up leads

A provider returned after 1,100 blocks without its index. The total went back to where the wallet had left that provider, and stayed there.

**Cause.** A provider kept its say by heartbeats alone, and the wallet read no long past whole for one that returned.

**Fix.** A provider with no commitment to those blocks is excused after two minutes of silence. [Hearings](../hearings.md) has the rule and its cost.
