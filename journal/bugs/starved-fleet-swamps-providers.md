# starved-fleet-swamps-providers: nodes that are short of processor time fill the providers' lines

- **State:** open
- **Test:** `lab/model/tests/overload.rs::a_starved_fleet_leaves_room_on_the_providers_lines`
- **Found by:** [20,000 real nodes](../scale.md#the-run-with-traders-failed) on saturated machines

When most relays can't keep up for minutes, nodes turn to the providers. A provider rations a block only while it is new, and then sent up to 999 copies of it.
Its line was full, so even nodes with cores to spare stayed unsynced for over two minutes. Every node recovered once the load stopped.

A node that runs late now waits up to 30 s longer before it turns to a provider, and does not widen its feeds. A provider's replies no longer wait behind its bundles.
That is not enough: in the test, the busiest line is still in use for over 90 s of 150. A hard limit on copies would strand a node whose relays all withhold.
A node also takes each long stall for a sleep, and then calls every provider afresh. [The journal](../starved-fleet.md) has each cause, and the fixes that did not pay.
