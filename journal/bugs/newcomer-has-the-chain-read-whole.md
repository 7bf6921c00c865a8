# newcomer-has-the-chain-read-whole: a provider that joins makes every wallet download its whole past

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/unhelpful.rs::a_provider_that_joins_or_returns_has_no_long_past_read_whole`, `crates/wallet/tests/trading/figures/liars.rs::no_provider_holds_the_coin_total_of_a_wallet_with_a_long_search`
- **Found by:** a model that reviewed the change which lifted the limit on whole blocks; no release had it

Every wallet searches its whole past with a provider that joins. An honest one refuses those lookups until it has built its index, so every wallet began to download its past.

**Cause.** Whole blocks stood in for any provider without an index.

**Fix.** A wallet reads at most 1,024 blocks whole that were whole before. It waits instead, so that provider [holds the total](returning-provider-holds-coin-total.md).
