# very-deep-fork-swamps-providers: after a fork of over 64 blocks, a full fleet waits five minutes for its base-coin totals

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/annexes.rs::a_very_deep_fork_makes_no_running_wallet_look_its_keys_up`
- **Found by:** a model that tested the fix of [a shallower fork](heartbeats-keep-wallets-redialling.md)

220 real nodes with wallets ran on lines scaled to 100 Mbit/s for 200,000, and 90 blocks were replaced. The nodes were synced again within a minute. The last base-coin total came after 274 and 305 s in two runs.
Each provider was offered about four times its line meanwhile. The fleet recovered by itself.

**Cause.** Relays pass on filters only for the newest 80 blocks, and a fork of over 64 sets a search back by 256. So every wallet sends a lookup to every provider at once. Even with no loss, those take a line two minutes.

A wallet also falls back on lookups as soon as one of its calls for a filter fails. That happened among 300 modelled homes after a fork of only 20, and their totals took up to 201 s.
The model's scaled lines carry the members' unscaled copies too, which probably delayed those filters.

**Fix.** A wallet that has followed the chain takes each missing block's table from its relays, for up to two eras, and [relays fetch each once](../fetch-through.md) for all their callers. No lookup goes to a provider.
The test forks 90 and 300 blocks deep. No real fleet has been run through such a fork since.
