# Where a nap's round trips go

`day-good` took 2.4 s after a nap, for a target of 2.2 s. Every wait in that tail is on a mobile line, of 10 Mbit/s down and 2 up, with 2% loss. This is one such node's trace, for 16 blocks:

| Seconds | What had happened |
|---|---|
| 0.29 | Providers had answered the nonce, and named relays |
| 0.44 | The headers had come. The wallet sent its lookup to all 14 providers |
| 0.53 to 0.77 | Relays had welcomed the node, and each was asked for one bundle |
| 0.89 | All lookups were answered |
| 0.91 | The first bundle began to come |
| 1.53, 1.71, 1.90 | The node hung up on three relays that had asked it to move, and asked others for five of their bundles |
| 2.49 | It was ready |

We had expected the cross-check to be at fault, and it was over first. We also took the lookups for harmless, since they end early. But they fill the uplink just when the greetings and the requests for blocks need it.

The runs below have 800 modelled nodes in the home world, of which 320 return from 14 blocks away within 70 s. The figures are for seeds 1 to 4, in seconds.

| Change | p99 over all lines | Median on mobile lines | Median on fibre | Kept |
|---|---|---|---|---|
| None | 2.30, 2.40, 2.30, 2.24 | 2.08 to 2.16 | 0.51 to 0.59 | |
| [Two bundles asked of each relay at once](attempts/two-bundles-at-once.patch) | 2.35, 2.27, 2.27, 2.43 | 2.05 to 2.11 | 0.60 to 0.65 | No |
| A move waits until a short catch-up has ended | 2.34, 2.13, 2.10, 2.02 | 1.94 to 1.98 | 0.52 to 0.56 | Yes |
| That, with two bundles at once | 2.04, 2.03, 2.13, 2.03 | 1.95 to 1.98 | 0.59 to 0.66 | No |
| That, with the lookups paced at 1 Mbit/s | 2.06, 1.99, 2.11, 2.03 | 1.83 to 1.87 | 0.80 | No |
| That, with the lookups paced only until the first answer | 2.04, 1.98, 2.10, 2.03 | 1.82 to 1.85 | 0.52 to 0.58 | Yes |

With both changes, `day-good` took 2.18 s at 2,000 nodes in a fresh seed, so the margin is thin. With the first alone it took 2.29 s at 500 nodes.

A fixed pace suits only the slowest line. Ending it at the first answer makes it last one round trip, which is short on the lines that are fast.
Putting moves off changed no wait in `full-block`, `home-block` or `crowd`, at 500 nodes. A long catch-up still moves at once, since there an idle relay is worth more than the bytes that are lost.

## On real processes

Real naps took 3.3 to 3.6 s at worst, for a target of 3, where the model gave 2.3. We printed every input, output and datagram of 11 mobile nodes that lacked 15 blocks, among 100 real ones.
We had expected eight relays to overflow the line's buffer, which the model leaves out. They did, by 140 KB, but the ledger was synced after 2.2 s, much as modelled. The wallet took 1.1 s more.

We first read its 14 late calls as requests for a payment's proof, and designed a way to send those early. They were lookups, which [a wallet's first sync made again](bugs/first-sync-discards-lookups.md). The lab's real wallets have never been synced when they wake.

A paid wallet needs three answers in turn, and two of those rounds ask all 14 providers. With 2.5% loss each way, nearly every wake loses the last packet of some flight. Only a probe time-out then repairs it, which is about three round trips on a new connection.
A ping after each flight shows the gap in one.

| Step before the first block | Before | Now |
|---|---|---|
| The handshake with a provider | 1 | 1 |
| Its welcome, which names relays | 1 | 1 |
| The handshake with a relay, while the headers come | 1 | 1 |
| Its welcome | 1 | With the request |
| The request | 1 | 1 |

Four round trips take 0.56 s on a mobile line, and 1.27 MB take 1.07 s, so **the floor is 1.63 s**. The monitors' reports and the cross-check run beside the download.

| Real processes, one run each | Load on 32 cores | Mobile lines: median | Slowest | Fibre: median |
|---|---|---|---|---|
| Before | 168 | 3.12 | 4.28 | 0.73 |
| The wallet keeps its lookups, and requests follow the `Hello` | 79 | 2.54 | 3.37 | 0.60 |
| **And a ping follows each flight for 3 s** | 67 | 2.14 | 2.56 | 0.61 |

In these runs the ping did not help a lost welcome, because [a caller then left its first packets unacknowledged](bugs/first-packets-unacknowledged.md).

The first row ran on a busier machine, which the fibre column puts at about 0.1 s. The ping's cost to a provider's processor was not measured, and the model does not play it.

In the model, with 800 nodes of which 320 return, three changes to the swarm together took the p99 from 2.19 to 1.96, and the mobile median from 1.96 to 1.86. The p99 on cable rose from 1.42 to 1.59. They were not measured apart:

- A request for a block follows the `Hello` to a relay.
- A relay that has no place still supplies the nap. In one trace, four of the first eight had none.
- Two providers are asked for the headers. One lost packet there had cost 0.4 s.

Saving relays' addresses across restarts, with headers in the welcome, could remove one more round trip. It was not built. A node without UDP still loses 1 s to a lost SYN, because the round waits for every provider.

## Slices for a nap

These traces are of real nodes that started 14 blocks behind, with 1.09 MB of bundles to fetch. [A patch](attempts/nap-switches.patch) for ea6ccd31 has the trace and the switches.

| Seconds since the process began its protocol | Cable | Mobile | Without UDP | Needed on cable |
|---|---|---|---|---|
| The providers' answers | 0.10 | 0.17 | 0.51 | One round trip |
| A relay's handshake | 0.18 | 0.34 | 0.93 | One |
| The headers | 0.26 | 0.49 | 0.60 | One |
| The first data | 0.35 | 0.66 | 1.0 | One |
| The last data, and synced | 0.72 to 1.30 | 1.90 to 2.44 | 1.49, 1.66 | 0.11 s |

The process took another 0.06 to 0.14 s to open its ledger. The statements and the wallet's search had ended before the last block in the traces that we read.

**The loss was in dealing out bundles.** Twelve large ones among ten relays give two relays a double share. Each flow's window has by then settled at its share of the line, so the line is mostly idle while those finish. One mobile node had all but three bundles at 1.8 s, and its last at 2.44.
The rule for a second copy can't help, since that must fetch the whole bundle in half the time. For the same reason a relay that withholds or trickles costs seconds.

A catch-up of 3 to 20 blocks now takes slices, if a relay offers the blocks. A relay serves those of a block that is over 30 s old in turn with history, so that a crowd of naps holds no new block back.

| p50 and p99 until ready | Bundles | Slices |
|---|---|---|
| Real, 28 naps among 50 nodes, on cable. Void | 1.13, 1.98 | 0.84, 1.90 |
| The same on mobile lines. Void | 2.64, 3.07 | 2.22, 2.41 |
| Modelled, 110 naps among 200 nodes | 0.66, 2.10 | 0.74, 2.16 |
| Modelled, 66 naps, while three in ten of the other nodes withhold or trickle | 2.94, 5.72 | **0.85, 2.72** |
| Modelled `all-wake`, 300 nodes | 0.77, 2.11 | 0.72, 2.13 |
| Its blocks | 0.29, 0.84 | 0.26, 0.76 |

Each is a single run. The machine was overloaded, and more so for the bundles: threads queued for 2.6 s against 0.75. An earlier run with bundles, 80 nodes and 1.0 s of queueing gave medians of 0.98 s on cable and 2.30 on mobile lines, so **the real gain is uncertain by about its own size**.
[Quieter runs](figures.md#the-second-sitting) then put it at about 0.05 s of the median, so most of that difference was the machine's, and **the gain that matters is beside bad relays**.
The model shows none on a good day, probably because it has no buffer to overflow and so no window that shrinks. The first three rows are of the switch, which sliced up to 16 blocks.

The price is 3% more bytes for the slices' branches, and up to 12% more on a mobile line for second copies. Slices also escape the pace that keeps history from filling a relay's uplink, though not its cap.

| Other changes, each alone unless it says otherwise | Result | Kept |
|---|---|---|
| QUIC loses its head start once TCP has reached a provider and no datagram has | The first data of two real nodes without UDP came at 0.71 and 0.74 s, against 0.93 and 1.07. Slices were on too | Yes |
| [A second call to a provider whose visit was reset](bugs/reset-visit-waits-for-last-call.md) | The slowest modelled naps of two bad days fell from 10.0 s to 3.8 and 4.2. Slices were on too | Yes |
| Three slices asked for with each outline, in place of one | Modelled median 0.71 against 0.74 s | No |
| A first window of 110 KB, which is two bundles | Modelled p99 1.90 against 2.10 s, but 1.73 against 1.44 on cable | No |
| No further copies of the book's best rows until the node is synced | About 60 KB less on real mobile lines, with slices on. Nothing in the model | No: unproved |
| Slices for the last 16 blocks of any catch-up | Not measured. The tests of a full line, which allow no second copy, do not serve slices | No |

### What stood in the way

- **Four round trips before any data:** 0.35 s on cable and 0.66 on a mobile line. One would go if relays could be asked for blocks by height with the `Hello`.
- **Windows.** With slices, cable still takes 0.45 to 0.5 s from the first data to the last. The first round trip brings only outlines, and each window then starts at 32 KB.
- **Other bytes.** A nap receives 250 KB that are no blocks: 170 KB of the index's tables and up to 90 KB of best rows. That is 0.2 s on a mobile line, where 1.5 MB and four round trips make 1.85 s, against a target of 1.9.
- **Nodes without UDP** set the p99 on cable. They wait 0.25 s for datagrams, and each handshake takes a round trip more. The two that we timed were synced after 1.25 s.
- **The preview** takes a round trip after the node is ready: 0.16 s on cable and 0.2 on mobile lines, with the order.

A line that returns or changes was not examined.

## Two round trips fewer

A nap until bought took 0.83 s on cable and 2.18 s at the p99, for targets of 0.56 and 1.7. We traced every input and output of 33 real wakes. The list above was partly wrong:

- Known relays were dialled at once, but only after a sleep of 60 s. After 40 s the connections had timed out too, and the node waited a round trip for referrals.
- A node without UDP does not wait for datagrams at a wake, only at a start. What cost it a second was a lost SYN.
- A relay that connected just before the first datagram's answer was asked for nothing until its welcome.
- A sleep counted as a late timer. A node that had been 4 ms late on average then seemed short of processor time, and took whole bundles.

Two changes each take out a round trip. The [*advance*](../docs/spec/swarm.md#catching-up) has relays send the headers and two pieces of each block with their welcome. And an order that is refused during a short catch-up asks for its shortlists at once, in place of the empty calls that only opened the connections.

Headers in the datagram were no option for ten blocks, since providers would pay for them in every storm. The advance asks only relays.

### Each change alone

These are real processes: 100 nodes, of which 55 wake after ten blocks and 40 to 65 s, with twice the usual shares of mobile lines and of nodes without UDP. Eight to ten such runs shared a virtual machine with 32 cores that did nothing else, each with other [switches](attempts/nap-windows.patch).
Threads queued for 6 to 10% of a wait, and the lab called some events void. Each cell has seeds 77301 to 77303, in seconds until bought. A p99 is the slowest of 55.

| First sitting | Median on cable | Median on mobile lines | p99 | Kept |
|---|---|---|---|---|
| None | 0.88, 0.91, 0.80 | 2.03, 2.21, 1.97 | 2.35, 2.44, 2.47 | |
| Known relays after a sleep of 15 s | 0.91, 0.94, 0.86 | 2.08, 2.18, 2.02 | 2.38, 2.52, 2.36 | Yes |
| The advance | 0.78, 0.84, 0.74 | 1.98, 2.11, 2.04 | 2.15, 2.45, 2.34 | Yes |
| Early shortlists | 0.80, 0.83, 0.78 | 2.02, 2.16, 1.87 | 2.41, 2.71, 2.18 | Yes |
| **Those three** | 0.70, 0.75, 0.65 | 1.93, 1.86, 1.81 | 2.39, 2.19, 2.47 | |
| The three, with the second SYN and [dials to providers up to 20 ms apart](attempts/nap-dial-pace.patch) | 0.72, 0.78, 0.68 | 1.84, 1.86, 1.81 | 2.18, 2.46, 2.19 | Not the spacing |
| That, with a first QUIC window of 100 KB | 0.67, 0.75, 0.62 | 1.78, 1.90, 1.74 | 2.17, 2.52, 1.90 | No |
| The row with the spacing, and [a second copy of the last 150 KB](attempts/nap-last-slices.patch) | 0.70, 0.72, 0.67 | 1.79, 1.84, 1.84 | 2.08, 2.11, 2.21 | No |

| Second sitting | Median on cable | Median on mobile lines | p99 | Median without UDP | KB on mobile lines |
|---|---|---|---|---|---|
| None | 0.90, 0.86, 0.80 | 2.14, 2.16, 2.06 | 2.37, 2.50, 2.17 | 1.21, 1.17, 1.33 | 1,257 |
| **All that was kept** | 0.70, 0.75, 0.66 | 1.91, 2.13, 1.87 | 2.60, 2.27, 2.38 | 0.89, 1.02, 0.88 | 1,306 |
| That, less the known relays and the second SYN | 0.66, 0.66, 0.65 | 1.96, 1.92, 1.91 | 2.60, 2.35, 2.44 | 1.02, 1.08, 0.98 | 1,312 |
| All, with up to 64 KB asked of each relay at first | 0.69, 0.71, 0.62 | 1.88, 1.92, 1.78 | 2.24, 2.51, 2.15 | 0.82, 0.99, 0.81 | 1,364 |
| All, asking as soon as a window has any room | 0.70, 0.66, 0.65 | 2.00, 1.86, 1.95 | 2.36, 2.37, 2.37 | 0.88, 0.88, 0.98 | 1,360 |
| All, with up to 96 KB, any room and a first QUIC window of 100 KB | 0.60, 0.66, 0.58 | 1.82, 1.89, 1.92 | 2.31, 2.80, 2.49 | 0.95, 0.97, 0.95 | 1,586 |

**Cable gained 0.15 s and the mobile median about 0.2. The p99 did not move beyond its noise, and neither did a first start,** which knows no relay and has the headers from providers first.

The known relays gain nothing on cable, and may cost 0.04 s. We keep them for nodes without UDP, which otherwise learn of relays only after three round trips. The second SYN and the sleep's lateness were not timed alone.
The spacing gained about 0.03 s on mobile lines, and cost a start on cable 0.1. Larger windows reach 0.61 s on cable, but cost a mobile line a fifth more bytes in second copies. The second copy of the last slices costs 6% more bytes for 0.03 s.

The model, with 300 nodes and one seed, gave the advance 0.07 s on cable and 0.11 on mobile lines. It shows nothing of the early shortlists, so **their effect on lost races in a crowd is unmeasured.** They are up to 1.5 s old when used, as a preview's already were.
A purchase whose catch-up takes longer than that asks each provider for one shortlist more than before.

### Harder wakes

The first column is one run of 80 nodes on a busy machine, with twice the mobile lines. The second is three runs of 100 beside the second sitting. Both give the median and the p99 until ready.

| Event | Before | After |
|---|---|---|
| A wake on [a branch that has lost](bugs/lost-branch-wake-awaits-review.md) | 2.30, 2.55 | 0.67 to 0.70, 1.79 to 2.02 |
| A reorganisation of two blocks, [2 s after half of the fleet has gone to sleep](bugs/unsigned-branch-keeps-dead-feeds.md) | 0.72, 4.09 | 0.49 to 0.54, 0.93 to 1.14 |
| A reorganisation of six blocks on a good day. Void | | 0.72 to 0.78, 1.36 to 1.70 |
| The first block, 5 s after two providers stop and one hangs | | 1.51 to 1.52, 3.07 to 3.22 |
| A wake within 16 s after one provider has hung | 9.02, 9.02 | Not repeated |
| A reorganisation of six blocks, 18 s after two providers have stopped, while a third hangs | 5.98, 14.99 | Not repeated |

The 9 s are the round's deadline, which must not shrink, so that wait ends sooner only once monitors call the provider down. The last row was not traced. Its tokens alone took 2.37 and 4.82.

## What stands in the way

- **0.56 s on cable, now 0.70.** The first data comes at 0.19 s, and the order takes 0.09 after the last. Between them each connection starts at 40 KB a round trip. With 1% loss most flows also lose a packet, which holds up all their later slices for 0.12 to 0.16 s. A stream for each slice would confine that.
- **1.7 s at the p99, now 2.3 to 2.6 with 11 mobile wakes in a run.** A mobile line needs 1.04 s for its 1.3 MB, after 0.3 to 0.5 s for two round trips, and 0.15 for the order. That leaves nothing for 2.5% loss, so only fewer bytes reach the target. 100 KB are tables, 50 to 90 KB best rows, and 50 to 100 KB second copies.
- **1.3 times without UDP.** The medians are 1.27 to 1.36 times cable's, from 1.34 to 1.66, though that compares different lines. TCP takes a round trip more and starts at 14 KB. At a start it is 1.5 to 1.8 times, with the 0.25 s wait for datagrams.
- **3 s at the first block of an outage,** now 3.1 to 3.2, and **1.3 s for a reorganisation,** now 1.4 to 1.7. Neither was traced. A mobile line's median for that reorganisation is itself 1.3 to 1.5.
