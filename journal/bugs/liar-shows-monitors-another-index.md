# liar-shows-monitors-another-index: A liar that shows monitors another index than wallets holds the base-coin total

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/monitored.rs::a_liar_that_gives_monitors_no_root_and_wallets_a_false_one_holds_no_total`, `crates/wallet/tests/trading/figures/monitored.rs::a_liar_that_tells_only_monitors_that_it_is_pruned_holds_no_total`
- **Found by:** a model that gave [the search by tables](../search-by-tables.md) a second reading; no release had it

After any absence of over 16 blocks, one liar keeps the base-coin total at an older block until the maintainer drops it. No figure is wrong, the wallet signs, and `kestrel balance` names the provider.
The monitors' page may show nothing wrong with it. Release 0.6.0 read the blocks whole.

| The liar gives monitors | It gives wallets | Why the wait does not end |
|---|---|---|
| No root | A whole root that never opens | Monitors call it lacking, which excuses only blocks of which the wallet has no root |
| A true root of a few blocks, and says that it is pruned | No root | Monitors find no fault, and a statement that they hand over counts only for its root |

**Cause.** Only monitors can end a long wait, and they judge what they were given, which need not be what the wallet waits for. The tests model the monitors, and no real provider has told these lies.

**Fix.** Monitors report [their own root](../monitors-root.md), which stands in for a provider that gives the wallet no root, or none that opens. What the liar has shown them no longer matters. Without monitors the wallet reads the blocks.
