# heartbeats-keep-wallets-redialling: After a 20-block fork, a full fleet's wallets swamp the providers and get no base-coin totals

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/annexes.rs::a_deep_fork_or_a_burst_of_blocks_sends_no_running_wallet_to_the_providers`, `lab/model/tests/overload.rs::a_full_fleets_wallets_recover_from_a_deep_fork_on_a_bad_day`
- **Found by:** a model that ran stress tests

220 real nodes with wallets ran beside 14 providers on lines scaled to 100 Mbit/s for 200,000. After 20 blocks were replaced by 21, each provider was offered 3,200 Mbit/s, and no wallet had its base-coin total after 400 s.

**Cause.** A wallet over 16 blocks behind sent a lookup of about 6 KB to every provider, and tried again at each heartbeat. Its dials were not sparing, and had no budget. The door counted a question only once it was whole, so a line that lost packets kept the door open.

**Fix.** Wallets that fall behind together read filters from the swarm, for up to 80 blocks. All other lookups pass [the gate](../gate.md#a-deep-fork), and a call that times out costs a dial. The door charges for [a lost question](../gate.md#lost-questions).
A heartbeat still ends a wallet's pause, and the gate now bounds what follows.

**Cost.** Relays that stall such filters hold a total for 90 s more. [A fork of over 64 blocks](very-deep-fork-swamps-providers.md) is an open bug.
