# pruned-liar-holds-long-search: A liar that claims to be pruned holds a restore's base-coin total

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/liars.rs::a_liar_that_claims_to_be_pruned_holds_no_restore_by_tables_that_nobody_else_has`
- **Found by:** a model, while it designed [the search by tables](../search-by-tables.md)

A provider says that it is pruned, and signs a true root that begins at an odd height. It answers relays and monitors, and no wallet. A restore, or a search of over two eras, has no base-coin total for the present until it answers or the maintainer drops it.
No figure is wrong, the wallet signs, and `kestrel balance` names the provider. Release 0.6.0 read every block whole instead, which took a day for two years.

**Cause.** The root's lowest peaks are tables that other providers have merged into larger ones and dropped, so only their signer can open them. Monitors find nothing wrong with that root.

**Why no timer ends it.** An honest pruned provider that this wallet can't call sends the same, and it may be the only honest one. The others' larger table says nothing of whether it is true.

| Cure | Why it was not built |
|---|---|
| A pruned root must begin where a complete root's peak does | Each merge swallows such an edge. Just after one of 122,880 blocks, a pruned provider would vouch for nothing older, though it has those blocks. That narrows promise 1 more than a timer |
| Every provider keeps all tables of 1,920 blocks and more, and a pruned root begins at one | It triples the index on disk, and a pruned provider still loses its say on up to an era that it has |
| Providers rebuild the tables of each other's lowest peaks | It takes hours, and a liar moves its first block sooner |
| The wallet takes such a table whole, by a bisection's steps from relays | A liar chooses seven tables of 180 MB |

**Fix.** The others' larger table is true if [two monitors have computed it](../monitors-root.md), so their root stands in for tables that only their signer can open. Without monitors the wallet reads the blocks.
