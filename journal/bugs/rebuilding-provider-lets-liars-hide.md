# rebuilding-provider-lets-liars-hide: Liars can hide a payment while the only honest provider builds its index

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/rebuilding.rs::no_total_is_wrong_while_the_only_honest_provider_builds_its_index`
- **Found by:** a model that gave the promises' limits a second reading; no release had it

A provider that was building its index signed no ledger hash and no commitment, and wallets soon went on without it. If all the others hid a payment, the total was wrong until that provider had its index.

**Cause.** That was the cure for [returning-provider-holds-coin-total](returning-provider-holds-coin-total.md). Two second readers found that it bounded no liar, who could sign a false commitment instead.

**Fix.** The cure is taken out. Such a provider signs ledger hashes and keeps its say, as in 0.5.0. A wallet gives it more time than 0.5.0 did, before it reads blocks whole.

**Cost.** That bug is open again. So are [two](index-rebuild-sends-wallets-for-blocks.md) [others](rescan-beside-rebuild-reads-whole-past.md), for builds that outlast that time.
