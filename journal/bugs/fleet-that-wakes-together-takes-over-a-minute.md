# fleet-that-wakes-together-takes-over-a-minute: if a full fleet wakes in one instant, a few nodes stay unsynced for over a minute

- **State:** fixed
- **Test:** `lab/model/tests/overload.rs::a_full_fleet_that_wakes_together_is_synced_within_a_minute`
- **Found by:** a model that tested the fix of [the fleet's collapse](full-fleet-does-not-recover.md)

All of 300 modelled homes sleep for 5 or 70 s, on lines scaled to 100 Mbit/s for 200,000. With seeds 1 to 3, the last is synced 63 to 74 s after the wake.
The check of promise 2 allows 60 s, which a few nodes miss in each run. They say that they are unsynced, and no answer is wrong. After a stall, which keeps the anchors, all are synced within 35 s.

**Cause.** A sleep ends every anchor, so each node must visit each provider. The doors need at least 30 s for that, and the first dials are not sparing.
In the one slow node that was traced, no provider answered for 22 s, and then none for 26 s more. Such a node can't tell full lines from its own outage, so its round begins again.

That node had given back its dialable relays, as a `punched` node does, so it could test its line only against the jammed providers.

**What was tried.** These are the seconds until the last node was synced, after sleeps of 5 and 70 s. [The patch](../attempts/waking-fleet.patch) has a switch for each change.
The upper rows have seeds 1 to 3. The lower have seed 1, and ran before [the model's line was mended](modelled-line-queues-callers.md).

| Change | 300 nodes | 3,000 nodes, after 70 s |
|---|---|---|
| None | 60 to 70 | 63 |
| The line's test may dial the last relay that the node reached | 56 to 65 | |
| And a provider ignores callers once refusals take a fifth of its downlink | 58 to 74 | |
| And a slow refusal costs a whole dial, routine dials leave six to rounds, and no question goes beside an open dial | 61 to 77 | 53 |
| Only: a node keeps its last dialable relay until it knows the tip | 70 and 71 | |
| Only: the first dials after a wake are sparing | 116 and 156 | |

None of those keeps the limit, so none was kept. The first gains about 5 s, but the relay may have left hours ago. Ending such a round sooner would let a stale minority decide it.

**Fixed.** A wake now sends each provider [one datagram](../datagrams.md), and the test passes with its scenario, seed and limit unchanged. No real fleet has been run at that size.
