# pruned-liar-holds-long-search: A liar that claims to be pruned holds a restore's base-coin total

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures/liars.rs::a_liar_that_claims_to_be_pruned_holds_no_restore_by_tables_that_nobody_else_has`
- **Found by:** a model, while it designed [the search by tables](../search-by-tables.md)

A provider says that it is pruned, and signs a true root that begins at an odd height. It answers relays and monitors, and no wallet. A restore, or a search of over two eras, has no base-coin total for the present until it answers or the maintainer drops it.
No figure is wrong, the wallet signs, and `kestrel balance` names the provider. Release 0.6.0 read every block whole instead, which took a day for two years.

**Cause.** The root's lowest peaks are tables that other providers have merged into larger ones and dropped, so only their signer can open them. Monitors find nothing wrong with that root.

**Why no timer ends it.** An honest pruned provider that this wallet can't call sends the same, and it may be the only honest one. The others' larger table says nothing of whether it is true.

**Left to try.** Providers could rebuild and keep the tables of each other's lowest peaks. Or a wallet could send its request through a monitor, which would report a provider that ignores it, and would learn what that provider learns.
