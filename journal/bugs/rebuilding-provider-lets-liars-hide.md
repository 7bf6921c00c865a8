# rebuilding-provider-lets-liars-hide: Liars can hide a payment while the only honest provider builds its index

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures/monitored.rs::one_liar_hides_nothing_while_the_honest_providers_build_their_indexes`, `crates/wallet/tests/trading/figures/monitored.rs::a_metered_nap_is_read_whole_beside_an_honest_provider_that_has_begun_to_build_its_index`, `crates/wallet/tests/trading/figures/rebuilding.rs::no_total_is_wrong_while_the_only_honest_provider_builds_its_index`
- **Found by:** a model that gave the promises' limits a second reading; no release had it

A provider that was building its index signed no ledger hash and no commitment, and wallets soon went on without it. If all the others hid a payment, the total was wrong until that provider had its index.

**Cause.** That was the cure for [returning-provider-holds-coin-total](returning-provider-holds-coin-total.md). Two second readers found that it bounded no liar, who could sign a false commitment instead.

**The first fix.** The cure was taken out. In 0.6.0 such a provider keeps its say, and after some minutes a wallet reads the blocks whole.

**Reopened.** [The search by tables](../search-by-tables.md) reads no gap of over 16 blocks whole. It goes on without a provider once two monitors report that its root has lacked the blocks for 45 s, which is true of an honest one that is building its index.
The total is then wrong, though it is called unsure. The last test kept passing only because it has no monitors.
A short gap below such a root is skipped too, if the report comes before the wallet has read it, as on a metered line.

**The choice.** A liar can sign what an honest builder does. So a wallet must read the blocks, or wait until the maintainer drops that provider, or go on without it. The first had the costs of [two](index-rebuild-sends-wallets-for-blocks.md) [bugs](rescan-beside-rebuild-reads-whole-past.md),
and the second is [a third](returning-provider-holds-coin-total.md). The product does the last, which 0.6.0 did not.

**Fixed in part.** One liar was enough if it alone offered the blocks. Monitors now call nobody lacking unless most of the roster sign a whole index, so one liar is no longer enough while most are up and building.
A second reader found that it still is if the roots of providers that are down make up that majority, or if every honest index stalls while the liar's grows by 17 blocks. The height that most reach should count, and not the highest.
The rule has a cost: while half of the roster sign no whole index, a provider with no root holds every gap of over 16 blocks.
`crates/messages/tests/swarm/disputes.rs::nobody_is_lacking_while_most_providers_build_their_indexes` tests that. The wallet's tests model the monitors, and their model lacks this rule.

**Left to do.** No wait should end for a provider that is heard and only lacks blocks. A provider with no root would then hold every gap of over 16 blocks, so wallets must first be able to read longer gaps from relays.
