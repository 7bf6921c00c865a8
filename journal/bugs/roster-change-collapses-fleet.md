# roster-change-collapses-fleet: Dropping a hung provider from the roster leaves a full fleet unsynced

- **State:** open
- **Test:** `tests/open-bugs/roster-change-collapses-fleet.py`, which is run by hand
- **Found by:** a model that ran stress tests

No fix has been tried.

**Promise.** B2, C12, O20 and O40. The manual advises this command as the cure for a sick provider.

**Steps.** Run 220 nodes with wallets, and 14 providers (one dead, one hung) on lines scaled to 100 Mbit/s for 200,000. Once all is calm, run `kestrel roster drop` for the hung one. Nothing else happens.

**Got.** Scaled up, each provider is offered 1,700 Mbit/s, against 2 before.

| The fleet stands for | The line drops | Result |
|---|---|---|
| 200,000 | At random (default) | 218 of 220 unsynced at 240 s, with no sign of recovery |
| 200,000 | By `tbf` with `pfifo` | All unsynced at 240 s |
| 200,000 | By bytes, with nft | Back in 65 s |
| 100,000 | At random | Back in 239 s |
| 50,000 | At random | Back in 50 s |
| 20,000 | At random | Back in 21 s |

`full-fleet-does-not-recover.md` lists what scaling distorts.

**How often.** Every run of the first two rows.

**Cause.** Every node and provider restarts its machine 2 s after it hears of a roster (`crates/node/src/services/roster/mod.rs:259`). The whole fleet so loses its connections and anchors at once, and dials every provider in the dear way (`crates/protocol/src/net/dialler/providers.rs:60`). That is the open bug's collapse, started by plain use and deeper than after a stop.
