# starved-fleet-swamps-providers: nodes that are short of processor time fill the providers' lines

- **State:** fixed
- **Test:** `lab/model/tests/overload.rs::a_starved_fleet_leaves_room_on_the_providers_lines`
- **Found by:** [20,000 real nodes](../scale.md#the-run-with-traders-failed) on saturated machines

When most relays could not keep up for minutes, nodes turned to the providers. One sent up to 999 copies of a block. Its line was full, so even nodes with cores to spare stayed unsynced for over two minutes.

**Cause.** A provider rationed a block only while it was new. A node also took each long stall for a sleep, lost its anchors and called every provider afresh.

**Fix.** A starved node says so when it visits for blocks, and such visitors share a quarter of a provider's line. Others are not limited, so a sound node whose relays all withhold is served as before.
A stall keeps the anchors, and its dials cost as much of [the budget](../gate.md#a-starved-fleet) as ones that fail. [The earlier attempts](../starved-fleet.md) have what did not pay.

**Cost.** The wire has a new message, `Overloaded`. The fix was measured only in the model.
