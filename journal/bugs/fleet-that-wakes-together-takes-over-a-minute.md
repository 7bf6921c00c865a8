# fleet-that-wakes-together-takes-over-a-minute: if a full fleet wakes in one instant, a few nodes stay unsynced for over a minute

- **State:** open
- **Test:** `lab/model/tests/overload.rs::a_full_fleet_that_wakes_together_is_synced_within_a_minute`
- **Found by:** a model that tested the fix of [the fleet's collapse](full-fleet-does-not-recover.md)

All of 300 modelled homes sleep for 5 or 70 s, on lines scaled to 100 Mbit/s for 200,000. With seeds 1 to 3, the last is synced 63 to 74 s after the wake.
The check of promise 2 allows 60 s, which a few nodes miss in each run. They say that they are unsynced, and no answer is wrong. After a stall, which keeps the anchors, all are synced within 35 s.

**Cause.** A sleep ends every anchor, so each node must visit each provider. The doors need at least 30 s for that, and the first dials are not sparing.
In the one slow node that was traced, no provider answered for 22 s, and then none for 26 s more. Such a node can't tell full lines from its own outage, so its round begins again.

**Why it stays.** No fix has been built. Ending such a round sooner would let a stale minority decide it. [A nonce in one datagram](../gate.md#the-budget) would make the visits far cheaper, and is the fix left to try.
