# newcomer-has-the-chain-read-whole: a provider that joins makes every wallet download its whole past

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/long_gaps.rs::a_provider_that_joins_has_no_long_past_read_whole`, `crates/wallet/tests/trading/figures/unhelpful.rs::a_provider_that_joins_or_returns_has_no_long_past_read_whole`, `crates/wallet/tests/trading/figures/liars.rs::no_provider_holds_the_coin_total_of_a_wallet_with_a_long_search`
- **Found by:** a model that reviewed the change which lifted the limit on whole blocks; no release had it

Every wallet searches its whole past with a provider that joins. An honest one refuses those lookups until it has built its index, so every wallet began to download its past.

**Cause.** Whole blocks stood in for any provider without an index.

**The first fix.** A wallet read at most 1,024 blocks whole that were whole before. It waited instead, so that provider [held the total](returning-provider-holds-coin-total.md).

**It was reopened where two monitors did not agree on a root.** [The fix of that wait](../monitors-root.md#without-monitors) took the bound away. The ration doubles each minute, so after a quarter of an hour only the relays' budgets limit it.
A build of a day would cost each wallet that has so long a past about 3 GB (calculated). A metered line still reads no gap of over 1,024 blocks. With the monitors' root, no block is read.

No bound in blocks suits both bugs, since the other's test has a gap of 1,100. One in bytes would, but the total would then wait beside real blocks, as in 0.6.0.

**The fix.** The wallet reads no long gap. Without the monitors' root the total waits, and the balance's [`found`](../last-sure-block.md) and its lines go on after a minute.
