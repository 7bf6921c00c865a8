# late-heartbeats-jam-the-fleet: when every relay's heartbeats are late, the fleet's calls keep it unsynced

- **State:** open
- **Test:** `lab/model/tests/overload.rs::a_full_fleet_is_synced_within_a_minute_of_a_jams_end` and `crates/protocol/tests/rules/jams.rs::a_fleet_whose_swarm_is_late_and_loses_a_quarter_of_its_packets_swamps_no_provider` are expected to fail. They show the calls. [A script](../attempts/jam-timing.py) shows the stall on real processes
- **Found by:** [200,000 real nodes](../scale.md#two-hundred-thousand-nodes-again) on saturated machines

A full block filled the machines' links. Within 16 s nine nodes in ten were unsynced, and 135,041 nodes were at some time unsynced for over 120 s, which breaks promise 2. Of 2,000 purchases, 262 bought. No balance was wrong.
The fleet was 97% synced ten minutes later, after a reorganisation and a wake of all. Nodes with cores and links to spare broke no promise.

**Cause, as far as it is known.** A node whose relays bring no heartbeats probes all 14 providers, then dials them and begins rounds. Nothing spreads these calls over the fleet.
They reached 336,000 probes and 157,000 dials a second, and kept the links full that had delayed the heartbeats. A provider that was dialled 12,000 times a second served 15 to 50 callers.

**What is only guessed.** The providers' machines had full tunnels too, so their own doors may not be what turned callers away. [A smaller run](../scale.md#does-a-slow-link-alone-set-it-off) whose providers had room recovered within a minute.

[An earlier jam](full-fleet-does-not-recover.md) came at the same step of the scenario, and did not end. Its fix bounds each node's dials, and 200,000 such budgets are still more than a provider can serve.

## Fixed so far

[A trace on one machine](../the-jam.md) showed that slow nodes wait for the block's bytes. Nodes took a full line for blocked UDP, TCP flows sat in back-off, and QUIC flows overflowed the links, starved and timed out. Those are mended, and a datagram now brings a near tip's header.

In that script at most 2 nodes of 200 now turn to TCP, and the fleet sends 3.3 times the block's bytes in place of 4.3. The target is twice. The longest time unsynced is 63 to 106 s, against a target of 60, and the calls of the tests above are unchanged.

[On nine machines](../climb.md#the-jam-again) with 108 nodes to a core, promise 2 broke 243 times, against 346 for 0.7.0. With 27 to a core and the same links, neither build broke it.

## An attempt

With [rests](../rests.md), a node rations those dials and is unsynced in their place. [On nine crowded machines with lossy links](../scale.md#the-jam-on-nine-machines), that cut the dials to a third, and the times unsynced for over 120 s from 340 to 206.
So promise 2 still broke. Rests also delay the call for a tip's header, which widens a limit of promise 3, and they are not in the product.
