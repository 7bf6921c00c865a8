# rebuilding-provider-lets-liars-hide: Liars can hide a payment while the only honest provider builds its index

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures/unhelpful.rs::no_total_is_wrong_while_the_only_honest_provider_builds_its_index`
- **Found by:** a model that gave the promises' limits a second reading; no release had it

A provider that is building its index signs no ledger hash and no commitment, and wallets soon go on without it. If all the others hide a payment, the total is wrong, and is called unsure, until that provider has its index.

**Cause.** This is the cost of the cure for [returning-provider-holds-coin-total](returning-provider-holds-coin-total.md). Release 0.5.0 waited for such a provider, or read every block whole.

The cure is kept because the old bug took only one honest provider's rebuild, and held every wallet's total, while this one also needs every other provider to lie.

**What is left to try.** Go on without such a provider only over blocks that were whole before, and read the others whole. Every wake and restore during any provider's rebuild would then download its blocks.

## Second reading

The limit is not needed, since 0.5.0 gave no wrong total here. The old bug delayed a total, and this one can make it wrong, which promise 1 ranks as worse. The fix above costs only downloads and time.
