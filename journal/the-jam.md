# The jam: what the transport added to it

## The problem

[The fleet's jam](bugs/late-heartbeats-jam-the-fleet.md) can be played on one machine. In [the script](attempts/jam-timing.py), real nodes lose a fifth of all packets for 185 s, and each eighth of them shares a link of 20 KB/s a node.
A full block comes, and then seven replace six. The targets are 60 s for the longest time unsynced, and twice the block's 585 KB for what the fleet sends to each node.

A trace showed that slow nodes waited for the block's bytes, on TCP flows in back-off. Six nodes in ten had taken the full line for a network that blocks UDP. The calls to providers followed from the full links.

Every run below shared its machine with builds, at a load of 80 to 190 on 32 cores. Six runs in which the lines delivered many packets late were thrown away. Each figure is from one run unless a range is given.

## The result

**Both targets are still missed.** Each row is one run of 200 nodes. The later builds are debug ones.

| Build | Longest unsynced | With UDP | Nodes over 60 s | Sent, in blocks | Turned to TCP | The full block's median |
|---|---|---|---|---|---|---|
| Before | 108 s | 59 s | 3 | About 4.3 | 135 | 27 s |
| With this page's changes | 84 s | 63 s | 6 | 3.83 | 0 | 32 s |
| And the downlink's budget | 106 s | 51 s | 3 | 3.29 | 0 | 30 s |
| The same, a few commits later | 63 s | 52 s | 1 | 3.28 | 0 | 32 s |
| And again, at `0e02e05e` | 103 s | 56 s | 4 | 3.36 | 2 | 31 s |

The longest time is jumpy: a node that lacks the full block when the reorganisation comes, after 63 s, waits for that too. With 96 nodes it was 108 s before, 54 s with most of these changes, and 116 s with the budget.

**What stands in the way is what a node is sent.** [Counted by kind](attempts/jam-tally.patch) in the minute after the full block, the mean node got 549 KB of new slices, 261 KB of repeated ones, 114 KB of services' answers and 72 KB of statements.
That is 1.8 blocks. Headers and the random loss make it 2.4 before any queue overflows, so twice the block needs 1.5 at most. Relays got three to four times as many repeats as leaves.

The slowest nodes nearly all lack UDP, and their flows lose to QUIC's for as long as the links are full. [Three cures for them alone](attempts/more-tcp-flows-in-a-jam.patch) gained nothing with 96 nodes: 16 more hosts gave 140 s,
no budget and more patience gave 107 s, and all together 107 s.

## A full line is not blocked UDP

| Option | Verdict |
|---|---|
| One TCP handshake within 1.2 s, as before | It passes on any line that works at all |
| Blame nothing while the node's own downloads fill its line | No. To the node, a throttle on UDP is a full line |
| Three prompt handshakes in a row | Kept. They meet a full line's queue or its losses. They pass a slow line that drops what is over its rate, and has no queue |
| Let TCP carry some of the work, and compare | Kept, as a trial that costs two connections. Only this tells such a line from a throttle |

[Another script](attempts/turn-timing.py) changes three laptops' networks just before a full block. The new build was a debug one.

| The network | Turned to TCP, before | And now | Seconds to the block, before and now |
|---|---|---|---|
| Drops QUIC after its handshake | 3, after 7 to 8 s | 3, after 7 to 10 s | 9 and 9 to 12 |
| Passes 12 KB/s of UDP | 3, after 4 to 6 s | 3, after 5 to 12 s | 5 and 6 to 8 |
| Passes 48 KB/s of UDP | 2, after 5 s | 1, after 10 s | 6 and 10 to 17 |
| 16 KB/s of anything, with a queue | 3, ending 7 to 15 connections | None | |
| The same with no queue | 3, ending 8 | 3, ending 2 or 3. One turned back within the run | |

So **a throttle is noticed later than before,** and a mild one may outlast a block. A slow line without a queue still turns, for 2 minutes in place of 30. A throttle on the uplink alone is no longer noticed, since a slow uplink looked the same.

The first trial counted any second in which TCP brought an eighth of UDP's rate. New connections' greetings were enough for that, and a throttled node turned back. It also took UDP's rate from one second, in which all flows of a slow line may be silent.

## QUIC's window

These are 96 nodes with no turns to TCP, before the downlink had a budget. The nodes received 1.7 to 1.9 times the block in messages. With the headers and the random loss, no transport could have sent under about 2.4 times.

| Change | Sent, in blocks | The median wait | The same with loss and no shared links |
|---|---|---|---|
| None | 4.59 | 38 s | 8.1 s |
| A first window of 12,000 bytes | 3.93 | 40 s | |
| A floor of one datagram while there is a queue | 4.18 | 33 s | |
| Pacing below that, down to 2 KB/s | 4.29 | 37 s | |
| The *cut:* after loss and a queue together, the window is what the path holds | 3.80 | 35 s | 9.9 s |
| **The cut, and a floor of two datagrams** (with TCP's time-out at 2 s) | 3.60 | 40 s | |
| The cut, and a floor of one | 3.42 | 40 s | 13.1 s |
| The cut and pacing | 3.63 | 40 s | |

The floor was the suspect, and alone it gains little. A window of five datagrams can't lose the five that counted as congestion, and the best of six rounds' rates kept it up. No change moves the median, which is the links' own time.
The cut costs time where loss is random and some home line has a queue, and a floor of one costs more. A smaller first window would cost every nap a round trip. [Pacing](attempts/paced-small-windows.patch) added nothing.

**Flows starved and died.** We built a test of 32 flows through one line of 160 KB/s to count bytes, and it failed for another reason: 18 connections timed out, with no random loss at all. QUIC's probes double their gaps, so the last
that can save a connection leaves after about 8 s of its 15. The library also holds back pings and acknowledgements while the window is full. A lasting connection now sends one packet a second past its window.

| In that test | Connections lost, with no loss and with a fifth | Copies sent, with no loss |
|---|---|---|
| Before | 18, and 7 to 10 | |
| The cut and the floor | 13, and 1 to 5 | |
| The packet a second | 0, and 0 to 1 | 2.06 |
| **Both** | 0, and 0 | 1.77 |

On a line half as fast with a fifth lost, 1 to 5 still die, against 21 or 22.

## TCP's back-off

The sender's system doubles its time-out at each loss. These are the waits of nodes without UDP for the full block, in runs that ended after 62 s.

| The longest time-out | Runs | Runs in which all had the block |
|---|---|---|
| 120 s, the system's | 7 | 0 |
| Linear for thin flows | 1 | 0 |
| 2 s | 2 | 1 |
| **1 s** | 2 | 2 |

It takes Linux 6.15 at the sender, and does nothing elsewhere. A provider's callers keep the system's back-off, since a crowd must slow down. A line whose round trip is over a second gets some segments twice, which was not measured.

## Headers in an answer

A node that learned of a tip by datagram had to visit a provider for its header, once for each block of a jam.

| Option | Verdict |
|---|---|
| Every answer has its tip's header | No. It adds 80 bytes to 250, which lengthens every poll, and helps only a node that is one block behind |
| The question names the node's target | Not enough. A node on an invalid branch would get nothing from the honest provider |
| **It also names the last block of that provider's** | Chosen. A node that is up to date pays nothing. Each header takes 49 bytes, since its parent is known |

An unproven address still gets under twice its question's bytes, which leaves room for one header. A wake has no cookie, so [split-hides-agreed-tip](bugs/split-hides-agreed-tip.md) is narrower only for a node that is awake.

**Rests are still needed for the calls.** The jam's tests in `rules/jams.rs` have no new block, and give each provider 8,250, 10,600 and 13,900 dials a second, as before. Those dials follow lost probes, not headers.
[Rests](rests.md) were left out because they delayed the call for a header. That reason now holds only for a tip that is over 8 blocks from both named blocks, or that comes in a reorganisation. They were not rebuilt.

## A line's return

[A third script](attempts/return-timing.py) cuts laptops on cable lines off for 6 to 70 s, in which two blocks come. It times them until they are synced and have a base-coin total. A paused process stands for a nap.

| Seconds until ready | With UDP | Without, before | Without, with TCP's time-out at 1 s |
|---|---|---|---|
| A pause | 0.6 to 2.1 | 1.4 to 3.2 | 1.2 to 1.5 |
| The line returns with no sign | 0.6 to 2.0 | 1.7, 3.5 and 5.6 | 1.3 to 1.9 |
| Another network | 0.5 to 1.5 | 1.0 to 1.7 | 1.4 to 2.3 |

The target is a nap's wait and 3 s. Only a node without UDP missed it, probably because its relays' flows were in back-off. The later run had other changes too, and no absence of 70 s.
