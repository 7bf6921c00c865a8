# rebuilding-provider-lets-liars-hide: Liars can hide a payment while the only honest provider builds its index

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/monitored.rs::one_liar_hides_nothing_while_the_honest_providers_build_their_indexes`, `crates/wallet/tests/trading/figures/monitored.rs::a_metered_nap_is_read_whole_beside_an_honest_provider_that_has_begun_to_build_its_index`, `crates/wallet/tests/trading/figures/rebuilding.rs::no_total_is_wrong_while_the_only_honest_provider_builds_its_index`, `crates/wallet/tests/trading/figures/long_gaps.rs::liars_hide_nothing_in_the_blocks_that_the_only_honest_provider_has_yet_to_index`
- **Found by:** a model that gave the promises' limits a second reading; no release had it

A provider that was building its index signed no ledger hash and no commitment, and wallets soon went on without it. If all the others hid a payment, the total was wrong until that provider had its index.

**Cause.** That was the cure for [returning-provider-holds-coin-total](returning-provider-holds-coin-total.md). Two second readers found that it bounded no liar, who could sign a false commitment instead.

**The first fix.** The cure was taken out. In 0.6.0 such a provider keeps its say, and after some minutes a wallet reads the blocks whole.

**Reopened.** [The search by tables](../search-by-tables.md) reads no gap of over 16 blocks whole. It goes on without a provider once two monitors report that its root has lacked the blocks for 45 s, which is true of an honest one that is building its index.
The total is then wrong, though it is called unsure. The last test kept passing only because it has no monitors.
A short gap below such a root is skipped too, if the report comes before the wallet has read it, as on a metered line.

**What failed.** Monitors then called nobody lacking unless most of the roster signed a whole index. That left the bug whenever the liars were most, or the roots of providers that were down made up that majority.

**Fix.** No wait ends because a provider lacks blocks. [Somebody reads them](../monitors-root.md): two monitors, whose own root the wallet searches, or else the wallet itself.
