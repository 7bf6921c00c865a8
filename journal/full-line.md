# Blocks pass a provider's full line

[Connections](../docs/spec/connections.md#a-full-line) and [datagrams](../docs/spec/datagrams.md#a-provider-that-is-down) have the rules. Every figure is from one run on six shared cores, in a development build unless it says otherwise.
"Modelled" is 1,000 nodes that stand for 200,000, and "real" is 220 processes that do.

## The problem

In 0.6.0, a crowd at the providers kept new blocks from idle nodes for 20 to 120 s. A mock had shown that a full downlink first stops the block that the full node fetches, and then the acknowledgements of the provider's members.
So there are two jobs: to keep honest crowds below the line, and to feed the members when it is full all the same.

## A line that is full

The lab's step `flood` offers each downlink a multiple of its speed. These are real runs of 60 or 80 nodes and five providers, with mean blocks. Figures are the p99 of the tokens, in seconds.

| The full node is | 1.2 times | 2.5 times | 5 times: at first, after one minute, after two | 10 times |
|---|---|---|---|---|
| Behind the same line | **No block came until the flood ended** | The same | The same | Not run |
| On its own line | 0.8 | 1.4 to 1.9 | 2.5, 6.4, 7.5 | Not run |
| The same, **with steady pings** | Not run | Not run | **2.0, 2.4, 2.0** (the last was void) | 3.5, 5.4, 10.2 |

The first row is why the manual advises a second line. No rule of Kestrel's brings a block to a full node over TCP that loses a sixth of its packets. In that run the lab reported broken promises, because its checker
takes every honest provider to have the best chain. The nodes were at their providers' tips. Base-coin totals are not protected either: at five times, a few waited up to 27 s for a call to a provider.

We expected the members' connections to fail at once, as the mock's TCP had. QUIC did well up to 2.5 times. At five times it failed slowly: probe time-outs doubled into the idle time-out, and a provider's 15 peers fell to 4 in 70 s.
Worse, 33 connections were given up for TCP, and 8 of 80 nodes concluded that their own networks throttle UDP. With the pings those were 14 and 2. The rule that a member who hears its provider has not stalled came after that run, and has not been measured.

| Option | Verdict |
|---|---|
| Heartbeats as datagrams, and the block once in that way to a stalled member | Not built. It needs a second path for blocks, with its own reassembly, limits and parser. Pings meet the target of 3 s at five times, and at ten a full node on the same line is long lost |
| Providers dial their members and each other, past the door | Not built. The replies would cross the same downlink. After restarts under a crowd, providers had their members back within 10 to 20 s in the model and in real runs |
| Reserve 30% of the uplink | It was so already, since the responder and visits share 70% |
| **Ping every 40 ms while a reply is overdue, on providers' lasting connections only** | Chosen. It is at most 29 connections for each provider in any fleet, so it can't add up to a crowd |

A provider still loses peers over minutes at five times, from 15 to about 5. Many are its links to other providers, on which both downlinks are flooded.

## Keeping honest crowds below the line

Loads are the most that a live provider was offered in 10 s, in Mbit/s on a line of 100.

| Trigger | Before, modelled | After, modelled | After, real | What did it |
|---|---|---|---|---|
| Five full nodes are 5 s late | 481 | 32 | Not run | The poll window |
| Seven providers are down | 636, and a block's p99 was 41 s | 57, and 26 s | 68 to 140 in and 75 to 90 out, and 27 s | The poll window |
| Ten providers restart within 2 s | 564 | 75 | 65 | Spread anchors |
| They return after 30 s | 394, with a poll behind it | 179 in the 10 s around the return | 61 | Probes by datagram first |
| A provider dissents from every block | 695 | 17 | 5, with unscaled members | Tables |

The first four changes went into one build, so the last column is by the counts of calls, and not by a run of each alone.

- **The lab's rosters had no poll window,** so every scaled fleet polled in one instant. They now have the one that the manual advises. With it, a late provider has no need to sign 2 s after a header, as was planned: only a seventh of the fleet polls before the certificate comes.
- **Anchors** use that same window, where 8 s were planned. It grows with the fleet, and a small network waits at most 2 s.
- **The dissenter's crowd was the wallets'.** In a trace, 422 of its 442 calls asked for an addendum, which is 60% of the wallets at each block. Addenda have gone.
- **A dead provider** was to get only datagrams, and then one that returns with UDP closed, hidden by relays, is never heard. A dial that *follows an unanswered datagram* keeps that promise, and a provider that is back answers the datagram.
  The dead one's line still gets those dials. In polls it gets about 400 Mbit/s of repeats too. We left that, since fewer repeats would cost an overloaded honest provider its say.
- **`busy`** has no measured gain of its own. Its main user is the market. Putting off rescues was built after a real run in which a slow first hop drew 800,000 of them, at providers that were rationing the block anyway.
- **A busy maker** did drain the gate. Once its sockets were used up it dialled before each trade, and a later round was held. Those dials now leave half of the budget.

### What is left of sparing dials

We deleted the rule that a dial uses TCP alone after one has failed, leaving `busy` in its place, and put it back. A node that hears nobody then dialled by QUIC, at 12,900 bytes a try, and five tests of the budget failed.
A provider whose heartbeats don't get out can't say that it is busy. The rule has no timer, and reads only what the gate keeps anyway.

### A dead provider's last words

In the modelled wake, every node that woke in one span of 14 s waited 10 s for its tokens and 45 s for its total. We suspected the hung provider's line, the monitors' lines and the gate, and all were sound. Statements of the stopped provider reached the monitors as their relays woke,
and a monitor timed a silence from the arrival of the last statement that was new to it. One that was signed within 3 s of the last now counts as having come then.
The trace did not show which statement was new. A test shows the fault, and the next modelled wake had a p99 of 1.9 s in place of 45, in a build that also had fewer invitations.

## What scaled members hid

With tables, an *idle* block took a real scaled fleet 5 s, and drew a million rescues. A provider sends its five members about 38 KB for a block, which takes 3 s at a scaled cap of 13 KB/s and 3 ms on the real line.
Its invitations were not scaled either, so four a second stood for 3,600. The second is right to mend in the product, for any thin line. For the first, `scale_members = false` gave the members the real line. [The rig now always does](turns.md#what-a-scaled-fleet-must-not-scale).

## The fleet's targets

These have tables, four bad providers and three monitors. The real runs had unscaled members, and each full node behind its provider's line, with the scenarios' small blocks. **The lab marked all of their waits void:** 220 processes on six cores
queue for 0.3 to 0.9 s at an ordinary block. That can only have lengthened the waits, but they are no verdict.

| p99 in seconds, for both totals | Target | Modelled | Real, void |
|---|---|---|---|
| All wake within a minute, after 10 blocks | 5 | 1.9 | 3.1 |
| The same after 30 | 10 | Not run | 5.6 |
| A block meanwhile | 3 | 2.1 | 1.1 and 0.9 |
| 1,250 orders a second | 15 | Not run | 6.7, and all bought |
| A block meanwhile | 3 | Not run | 0.9 |
| A reorganisation of 20 blocks | 5 | 4.2 | 6.4, of which 5.6 were queueing |

`scaled-wake` as it is shipped, with scaled members, took **8.5 s (valid)** where it had taken 27, and its blocks took 6.5 s (void). A provider was offered up to 281 Mbit/s. So it misses both targets.
There, a release build from before the changes to invitations and rescues took 14 and 15 s for the two wakes (void), and 8.2 and 5.6 s for their blocks (valid).

## Three times the fleet

These are modelled, with 3,000 nodes. Every promise held, and every fleet recovered by itself.

| Trigger | p99 |
|---|---|
| All wake within a minute after 30 blocks | 29 s for tokens and 65 s for both totals. A block's tokens took 6 s meanwhile. The providers' uplinks were full, and nodes asked the monitors again and again |
| Late full nodes | 5.6 s, of which 5 are the delay |
| Providers restart; they return after 30 s | 2.0 s and 14 s for the next blocks |
| Seven are down | 97 s, with a window of 41 s |
| 3,750 orders a second | 3.1 s for a block's tokens. Of 2,250 orders for 1,500 offers, 693 bought |
