# A fleet takes turns at the providers

[Connections](../docs/spec/connections.md#turns) and [the poll window](../docs/operate/provider.md#the-poll-window) have the rules. Every figure is from one run of 220 real nodes that stand for 200,000, with four bad providers and three monitors.
They are release builds on six cores of a busy machine, unless the text says otherwise. A *starved* run has all its nodes on one core, so its waits measure that core.

## The problem

Hosts with 110 nodes to a core are saturated for 5 to 30 s at each block. Every node then finds its relays slow at the same instant, and each had its own timers for turning to the providers.
The gate bounds failed dials, but lets a node make two served ones a second to each provider. A provider greets about 3,000 callers a second, and answers 26,000 datagrams.

This is the worst that each reason can cost one of ten live providers when all of 200,000 nodes have it at once, by calculation.

| Reason | Before | Now |
|---|---|---|
| `blocks` | 1, 2, 4 and 8 visits for each node within 15 s: 20,000 a second | 3,100 a second by TCP, half that from starved nodes, and twice that after 30 s without a piece |
| `service`, for objects | A further signer each 0.75 to 2 s: 10,000 to 27,000 | 3,100. A lone signer gets 5,100 |
| `service`, to a stuck provider | Every node, each 3 s: 67,000 | None once it has vouched for its own blocks |
| `peers` | 20,000 and then fewer | 3,100 |
| `unheard` | 100,000 a second for 2 s, 1 s after probes that had crowded each other out | The same, by TCP and within the gate. See [below](#probes-take-no-turns) |
| `datagram_probe` | 100,000 a second for 2 s, and then 12,500 | The same. To spread the first would let relays hide a provider for longer |
| `datagram_block`, `question` | 14,000, with up to four repeats and a dial each | 15,400, and a backer gets one repeat |
| `datagram_reports`, to a monitor | 17,000, with four repeats and a QUIC dial of 12,900 bytes that no gate kept | 15,400, with one repeat and a dial by TCP after 8 s |
| `start`, `holders`, `datagram_arrival` | They follow the arrivals | The same |
| A stall of the whole fleet at once | One roll call from each node, with its repeats, and dials as far as the gate allows | The same |
| Registrations, at a provider that lists few relays | One for each arrival | 900 a second. In a sound fleet the list is long enough after about 2,200 arrivals |

The kinds add up, since each may use the same turn. Lookups of buckets and proofs take no turns. They follow wakes and payments, and not blocks.

## The options

| Option | Verdict |
|---|---|
| Longer timers on a node that is late | They exist, but a punctual node with slow relays has no sign. Its timers also still fire in step |
| Go by `busy` | It comes through the same slow relays, and only once the line is full |
| A datagram that asks for leave to visit | It needs no estimate of the fleet, but costs every fallback a round trip, and the questions can be a crowd too |
| A bucket of tokens | A calm fleet has them all in hand at the next block |
| **Fixed instants for each node** | Chosen. An unused one is lost, so the rate is the fleet over the gap, whatever happens |

The price is paid by a lone node with bad relays in a large network, which waits up to 6.5 s for each provider that it tries.

## Probes take no turns

At first a lost probe was repeated once within 7 s, and its dial came after 8 s. A second reading showed that this kept a node synced on a stale block for 23 s, where the bound is 20: relays hid the one honest provider, and its probe was lost.
So the dial again follows after 1 s. If a whole fleet misses one heartbeat, a provider gets 200,000 probes in 2 s and answers about 55,000. By calculation the other 145,000 nodes then dial it once by TCP, which its door sheds.
Their next probe comes 8 to 16 s later, unless they hear nobody. The runs below had the later dial, and were not repeated. Even on one core, most of their probes went to the two dead providers.

[Rests](rests.md) were an attempt to save most of those dials.

## What each change gained

The starved run has a mean block, a full one and a reorganisation. Calls are thousands a second from the whole fleet, in the worst 10 s. Loads are the most that a provider was offered, in Mbit/s.

| Build | `blocks` | `service` | A provider, in | A monitor, in |
|---|---|---|---|---|
| Before, in a development build on the old rig | 177 | 124 | 1,650 | 760 |
| Turns, and fewer calls to monitors | 1 | 38 | 380 | 460 |
| The rig no longer scales members over TCP, or monitors' relays | Under 1 | 18 | 620, at the frozen one. The others had up to 113 | 3 |
| A lone signer gets fewer turns, and no wallet asks a stuck provider that has no time running | Under 1 | 9 | 71 | Under 1 |

The first row overstates the gain, since that fleet was jammed before it was starved. We blamed the frozen provider's crowd on the fetcher of objects, and mended that first. A trace then showed the search asking it directly.

| Change | Alone |
|---|---|
| A late relay fills its line, and keeps slow peers | A starved wake's p99 fell from 49 to 41 s. A relay had sent 10 ms of history each time that it ran, which was twice a second |
| A late relay puts off building runs | Nothing measurable (42 s), though those had 14% of the core |
| [A late node seeks only three relays](attempts/starved-node-seeks-fewer-relays.patch) | Nothing (43 s, and as many callers). Most failed dials are of nodes that have no relay yet, or that do not know they are late. It was left out |
| A thin responder's backlog is at least 12 | Nothing: with seven down, the p99 went from 44 to 42 s, and more questions were shed |
| A poll does not hurry its backers | With seven down, 42 to 28.5 s, and no question was shed. Repeats and dials had pushed a responder at 65% over its limit, and a node that loses all its first questions polls again |
| A preview's visits stay for 6 s | Not measured, since the lab's buyers order at once. It saves a slower one 14 handshakes |

A starved wake is bound by its core, at about 0.3 s for each node, and its profile is flat.

## Who sets the window

| Option | Verdict |
|---|---|
| The maintainer | The default of 0 was wrong for the very network that the project is for |
| 14 s for everyone | In a small network, falling back on providers is usual, and each time would wait |
| By the provider's list of relays | The share of dialable nodes is unknown, and a restart empties the list |
| Each node reports every ten minutes | It is exact, but needs a timer, a field and 33 GB a month, and is slow after a restart |
| **Count the questions that have no cookie** | Chosen. It needs no traffic, and a restarted provider hears from every node. It errs high, so it stops at 13 s |

Nodes that stay up for days fade from the count. A fleet of mostly such nodes is underestimated, and its maintainer should still set the window.

## What a scaled fleet must not scale

A provider has 16 members in any fleet. It sent them 2.5 to 4.5 MB for a mean block in a plain run, which is at most 0.4 s of its line. The old rig made five members' 38 KB each weigh 909 times, which is 14 s of that line.
So it failed 75 of 165 orders for a load that no fleet has. Leaving members unscaled by raising the provider's cap was wrong the other way: visitors' replies then left unpaced, and were offered at 750 Mbit/s.
Now only lasting connections weigh one. The model still scales members.

## The targets

| p99 in seconds | Target | Before | Now |
|---|---|---|---|
| All wake within a minute, after 30 blocks | 10 | 16 | 8.3 |
| A block meanwhile | 3 | 6.7 | 1.1 (void) |
| 1,250 orders a second | 99% in 15 | 90 of 165 | All, in 4.0 (void). No call was held at a gate |
| A block meanwhile | 3 | 9.8 at the median | 1.5 (void) |
| A reorganisation of 6 blocks, and of 20 | 2 and 5 | Not run, and 6.4 | 1.7 and 2.9 (void) |
| A block with seven providers down | 25, and no line over 70% | 27, and 140% | **28.5, and 80%** at the first block. Later ones had about 42% |

Most of that gain is the rig's, and not the product's. A void wait is only too long.
With seven down, the slowest nodes include those without UDP. The scaled door sheds some callers, and the monitors' soundings take a third of it, as they would not in a real fleet. We did not prove that this is the whole tail.

### Three times the fleet

Nine scenarios ran side by side with each node standing for 2,790, so all their waits are void, and in most a process stood still. Every promise held.

| Trigger | p99 | Afterwards |
|---|---|---|
| All wake after 30 blocks | 99 s, against a target of 60. A provider was offered 12 times its line | It recovered |
| 3,300 wake in each second | 10 s | It recovered |
| All restart; all stall; half vanish | 60, 51 and 0.9 s | It recovered |
| Providers restart | 9 s | It recovered |
| Reorganisations of 6 and 20 blocks | 6.5 and 39 s | It recovered |
| 3,750 orders a second | 88 of 165 bought nothing. Blocks took 8.7 s | It recovered |
| Seven are down | 91 s, with a window of 42 s | One wait of 880 had not ended when the run did. It was not traced |

## A month

| For one provider | Measured, in and out | In a month | GB |
|---|---|---|---|
| A wake after 30 blocks | 1,080 and 790 bytes | 110 a second, day and night | 530 |
| A block's interval, with 16 members and 13 other providers | 0.4 and 4.5 MB, at the worst of three | 41,000 | 200 |
| A night's buckets ([measured earlier](night-at-providers.md)) | 3,700 bytes | A million a day | 110 |
| A purchase | 3,170 and 2,210 bytes | 2.2 a second | 30 |

That is 0.87 TB, with a Monday morning's arrivals all month. It leaves out the full node's own traffic, new installs, proofs and a busy book.

## A full node behind a flooded line

A provider fetches a block that its full node lacks from the other providers, over connections that bear loss better than TCP. With four of five flooded at one and a half times their lines, 30 nodes had each mean block within 9.4 s.
At four times no block came, and the nodes stayed two blocks behind. With every line flooded, nobody has the block to give. Nothing was changed.

## What a second reading changed

One node ran on the scripted bench with a window of 13 s, a relay that gave no blocks, and 13 providers that withheld them. The tests are in `crates/protocol/tests/rules/turns.rs`.

| Fault | Before | After |
|---|---|---|
| The rescue's own pause grew to 30 s on top of the turns | Up to 145 s for a first block, and 545 s for the next | Mostly 45 to 60 s, and 97 s at worst |
| A blamed provider ranked last, so one or two visits a turn never reached it | About 510 s, when its blame lapsed | About 50 s |
| A starved node waited longer before it asked a tip's other signers | 4 s, where promise 3 states 2 s | 2 s |

A fleet that is stuck for over 30 s now makes two visits in every turn. No scaled run has measured that. The provider that gave the last block still goes to the back of the round, and preferring it would save most of the wait.
