# Whose outage is it?

Two random runs confirmed an invalid block ([one](bugs/own-outage-reads-as-refusal.md), [two](bugs/dropped-calls-are-not-repeated.md)). In both, a sleep of about a second closed the node's dials, and the round held that against the providers.
A round used a failed visit in three ways: to end a start early, to end a block round early, and to skip the last call. All three were wrong when the fault was the node's own.

We expected the second run to lead to the overlapping rounds, and so to a rebuild of the vote. It had one round and a right count, so the vote was left as it is.

## What counts as a refusal

| Option | Verdict |
|---|---|
| Give each close a reason, and count only refusals | Needed, and not enough. A router or firewall that rejects a dial gives the same error as a provider's closed port. Behind nftables' plain `reject`, a real node logs `Refused` for every provider |
| Count a refusal while some connection stays open | A connection takes 15 s or more to be found dead, and a firewall passes old connections while it refuses new ones |
| Count it once a statement that was signed later has come | The same firewall passes the statement, and the node waits up to 5 s for one |
| Never end a round early | Every wake takes 10 s while one volunteer is down |
| Call again, with a dial to a live provider beside it | Sound, but while most providers are down, 200,000 nodes would dial the few that are left at every block |
| **The same, with a dial to one of the node's own relays** | Chosen. Only a node with no relay dials a provider |

To be fooled now, the node's network must refuse one dial twice, and pass another at the same instant as the second. A firewall that blocks one provider's address does that, and that provider is then truly out of reach.

The first version called every failed provider again, and began the round again whenever it found no host for the test. The test of a provider that sheds its callers then counted 10 visits in 35 s, against a limit of 5.
Now the second call goes out only when a refusal would end the round.

## What it costs

- A refusal takes one more dial: a round trip, and QUIC's head start of 250 ms. With three real providers and no delay on the line, a start with one stopped went from 0.3 to 0.6 s, and so did each block with two stopped (three runs each).
- A provider that is "unreachable", or whose name does not resolve, now costs a start the whole 10 s, as one that hangs does. After a wake, IPv6 and the resolver can come up later than IPv4, so a test over IPv4 proves nothing about them.
  A provider with only an IPv6 address therefore slows every start on a network that has none.
- A hostile relay can refuse the test. The node then tests with a provider, and begins the round again, since [the refusal may have been its own firewall's](bugs/refused-dials-use-up-a-round.md).
  If the providers that have answered refuse too, the round takes 30 s longer.

## What remains

A peer can make a connection end as if the line had dropped, so a round begins again at most three times.

A line that drops packets silently gives no reason at all. A node that hears nobody [finds that out](half-working-networks.md#how-to-find-the-end-of-an-outage). If it fails after some provider has been heard, the round's [last test](bugs/silent-outage-uses-up-a-round.md) finds that out at 6.5 s.
A silent drop that is over by then leaves the visits to the transports' own retries and to the last call.

| Option for that test | Verdict |
|---|---|
| Wait for a later statement | A firewall passes it, and heartbeats are 10 s apart |
| Test at 0.7 s, as after a failed visit | It misses a drop after that, and most wakes on a slow line would pay a dial |
| Test at the deadline | Every wake takes one more dial's time while a provider hangs |
| **Test at 6.5 s, beside the wait** | Chosen. It costs one dial in each round that waits for a hung provider. A relay that refuses it costs that round 6.5 s, once |
