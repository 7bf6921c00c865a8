# newcomer-has-the-chain-read-whole: a provider that joins makes every wallet download its whole past

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/unhelpful.rs::a_provider_that_joins_or_returns_has_no_long_past_read_whole`, `crates/wallet/tests/trading/figures/unhelpful.rs::a_long_absence_is_read_whole_though_the_silent_provider_trailed_before_it`
- **Found by:** a model that reviewed the change which lifted the limit on whole blocks; no release had it

Every wallet searches its whole past with a provider that joins. An honest one refuses those lookups until it has built its index, so within four minutes every wallet began to download its past from the other providers.

**Fix.** A wallet [waits for a provider](../unhelpful-providers.md#going-back-for-one-provider) that takes it back over more than 1,024 blocks that were whole already.

**What remains.** A liar that joins, returns or claims to have regained pruned blocks, and then answers nothing, holds the base-coin total and the CSV until the maintainer drops it.
It also holds the KST of a wallet whose missed blocks have yet to be whole, such as one whose node jumps to a release meanwhile. By the claim about pruned blocks it can do that in the middle of a restore.
