# roster-change-collapses-fleet: Dropping a hung provider from the roster leaves a full fleet unsynced

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/gate.rs::a_new_roster_costs_no_dial`
- **Found by:** a model that ran stress tests

220 real nodes ran beside 14 providers on lines scaled to 100 Mbit/s for 200,000. After `kestrel roster drop` for a hung provider, each provider was offered 1,700 Mbit/s, and 218 nodes were still unsynced at 240 s.

**Cause.** Every node and provider restarted its machine 2 s after it heard of a roster. The whole fleet so lost its connections and anchors at once, and dialled every provider. That began [the collapse](full-fleet-does-not-recover.md).

**Fix.** A machine takes a new roster in place. It keeps its connections, anchors and budgets, and begins its cross-check again as after a restart. It tells its peers the new number, and they send it the statements that it could not read before.
Only a monitor, and a provider that joins or leaves, still restart. [The journal](../gate.md) has the figures.

**Cost.** The wire has a new message, `Roster`. A provider that joins is first called after 3 s, in which the node is unsynced.
