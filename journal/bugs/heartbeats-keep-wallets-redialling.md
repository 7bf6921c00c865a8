# heartbeats-keep-wallets-redialling: After a 20-block fork, a full fleet's wallets swamp the providers and get no base-coin totals

- **State:** open
- **Test:** `tests/open-bugs/heartbeats-keep-wallets-redialling.py`, which is run by hand
- **Found by:** a model that ran stress tests

No fix has been tried.

**Promise.** W7 (one honest provider is enough for the search), W26 (the CSV) and C27 (forks of any depth).

**Steps.** Run 220 nodes with wallets, and 14 providers (one dead, one hung) on lines scaled to 100 Mbit/s for 200,000. Once all is calm, replace 20 blocks by 21 empty ones. Poll the balances.

**Got.** Nodes stay `synced`, but after 400 s no wallet had a current base-coin total. The one inspected refused its CSV. Scaled up, each provider is offered 3,200 Mbit/s, against 1 before, and that does not fall.
Unlike the open bug's collapse, this also happens on lines that drop by bytes (`LINE=nft`).

With 22 nodes all were back in 24 s, and after a 6-block fork in 5 s. Unlimited lines ended it in 53 s. Twice, 21 blocks in 15 s upset the fleet too, with no fork.

**How often.** 4 of 4 runs.

**Cause.** Read from the code, and matched by the dials' rate. A wallet over 16 blocks behind asks every provider. Its back-off should grow to 60 s, but every relayed heartbeat resets it (`crates/search/src/searcher/mod.rs:226`). So all wallets redial each provider every 10 s, in step. Those dials are not sparing, and skip the node's own back-off (`connection_to` in `crates/protocol/src/net/calls.rs:120`).
