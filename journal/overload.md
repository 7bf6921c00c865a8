# Overload

Every node that wakes visits every provider, so a jump in the price brings each of them 1,100 callers a second. The aim was that a provider under ten times the callers that it can serve still greets at 90% of its peak.

Real figures here come from `kestrel lab bench callers`, with the provider pinned to four cores of a virtual machine whose 32 cores had a load of 50 to 300. A thread got a third to two thirds of a core, and cryptography
ran at about half its usual speed. So CPU times are high, and rates that the processor limits vary by half from one run to the next.

## What was wrong

- A host admitted a whole second's greetings at once, whatever its processor had free.
- A full host evicted a caller's neighbour, who could be in mid-handshake.
- A provider dropped its oldest call back for each new one. At 5,000 callers a second none would last a round trip.
- A shed TCP caller cost a task, tuned socket options and two tables, on the thread that greets.
- Refusals take the uplink too. I had worked that out beforehand, and guessed that it would cost a little over a tenth. On a shaped line it cost five sixths.

## The door

| Option | Outcome |
|---|---|
| A budget with a shorter period | Renewing it sorts every debtor, and it still knows nothing of the processor |
| Shed when inputs have waited too long, as CoDel does | A socket does not say how long its datagrams have waited, and its buffer overflows first |
| A cap on handshakes under way | The right cap depends on callers' round trips, and stalled callers would hold it |
| A waiting room, from which the driver takes a few callers each time that it has caught up | **Chosen.** It needs no clock for the processor, and `Shares` makes it fair. [Fair shares](fair-shares.md) had turned it down as one queue too many |

The first version had one signal for "caught up" that cleared all eight handshakes. The model sent one for each handshake, so each let eight more in, and the counting test served nobody. The signal now names its caller.

Charging a visitor's calls to the line as they happen would let 8,192 idle visitors shut the door for 16 s, by asking at once. Later callers pay them off in instalments instead.
The room adapts: each caller that waits in vain takes a place away, and each that is answered gives one back.

For 90% at ten times the load, a refusal may cost the greeting thread about 1% of a greeting. An `accept` and a `close` cost nearer 10%, so they moved to a thread of their own. Reading the ignored QUIC packets then still took 18% of the
greeting thread, so the kernel drops them. On one core the target is out of reach.

| Greetings a second, on an uplink that `tc` held to 2.1 Mbit/s | Of 150 calls | Of 1,400 |
|---|---|---|
| Before | 131 | 21 |
| The door | 139 | 22 |
| And the kernel ignores callers once refusals take a fifth of the line | 138 | 120 |
| And callers that time out or slip in count as refusals | 138 | 132, 122, 127 |

The provider still refused about twice its allowance, probably because callers slip in while its threads wait for a core. The downlink was not shaped. Ten times the callers can fill a real one with first packets, and only their own back-off helps then.

| With the processor as the limit, in three pairs of stages | 700 calls a second | 7,000 |
|---|---|---|
| Greetings a second | 696, 701, 700 | 421, 693, 533 |
| The greeting thread's time for each, in µs | 617 over QUIC; 442 and 425 over TCP | 593, 455, 522 over TCP |

So **90% is not shown there**. By CPU time, a thread with a core to itself would keep 73 to 95% of its rate over TCP, and exceed its rate over QUIC. Before the kernel's filter and the shrinking room its time was 870 µs. Those two were not measured apart.
The old version did not collapse on loopback, though I had expected it to. It went from 913 greetings a second to 745, shed nobody, and left so many callers hanging that the generator ran out of files.

## A dead provider

A provider that returns is promised its say within 55 s, even if every relay hides it. So each node must dial it about every 40 s, and a longer back-off would break promise 2. What can shrink is the dial.

| 200,000 nodes, by arithmetic | Dials a second | To a host that refuses | To a host that is silent |
|---|---|---|---|
| Before: every 15 to 30 s, over QUIC and TCP | 8,900 | 185 Mbit/s | 920 Mbit/s |
| Now: every 36 to 40 s, with TCP and a knock | 5,300 | 6 Mbit/s | 15 Mbit/s |

A provider's line greets 6,600 a second over TCP, so it can now take the fleet's dials as they come, if its processor can. The knock is there for networks that pass only UDP, and for providers so far away that TCP's extra round trip would be too slow.

When a provider dies, the whole fleet dials it within 2 s, and about five more times in the next half minute. The first wave must stay, because promise 2 allows news only 20 s, whatever relays hide.
We tried [one more dial at a random time, and then the long wait](attempts/fewer-dials.patch). A node then showed an invalid block in 8 of the 690 splits of `no_split_early_in_a_dissent_round_lets_lost_backers_win`,
probably because it found the honest providers again too late. So the waves remain.

The dials could stop if monitors' reports were passed on by relays, dated by a clock that each node has anchored. A node that got none would dial as now. That was not built.

## A swarm that is short of processor time

Among 20,000 real nodes on saturated machines, a full block took 22 s, and providers sent 19 to 71 copies of one block. Reading the code showed two ways past the ration. Neither fix has been measured at that size.

| Way | Fix |
|---|---|
| Each member that left made room for another, who took the block too | Later members count among the three guests, once the places that were free are taken |
| A node turned to the providers after 2 to 8 s however late it ran itself, and the ration ends after about 6 s | It waits 256 times its own lateness, up to about 30 s |

A provider that kept to 20 copies for good would let hostile relays starve every other node, which promise 2 forbids. One that always rationed for 30 s would triple the wait in `no-good-relay`.
So a punctual node behind slow relays still draws a copy, and so does any node whose block is over 30 s late.

## What an arrival costs

70% of 100 Mbit/s leaves 7,950 bytes each way for each of 1,100 arrivals a second. One in three has been away for a night.

| Bytes for a mean arrival | Before | Now | How it is known |
|---|---|---|---|
| In: handshake, greeting and close | 2,900, and 1,260 more after a `Retry` | 2,900 | Counted by `tc`. With 16 unproven places nearly every caller of a burst would get a `Retry`, and there are now 512 |
| In: the lookup | 5,190 | 4,450 | Rice's code, in a test |
| Out: handshake, greeting and a call back's SYN | 1,770 | 1,770 | Counted by `tc`, on the new version |
| Out: the lookup's answer | 1,500 | 1,500 | A third of [a night's](wallet-lookups.md) |
| Out: headers | 2,200 | 1,400 | In the model each of ten providers sends a night's headers to one arrival in 19. A header now takes 49 bytes and not 80 |

With packets' headers that is about 68 Mbit/s in and 42 out. The book comes from relays. History used to fill the rest of the uplink, and took turns with lookups by the message, though its messages are six times as long. At this rate it now gets 14 Mbit/s.

In the model, `home-burst` with 2,000 nodes has a p99 of 2.3 s after a nap and 0.8 s after a block, and a provider sends exactly the 20 copies that are allowed. That size has a hundredth of the rate.
At the full rate for 3.6 s, with 7,000 nodes, a provider received at most 57 Mbit in a second, and a monitor's line carried at most 15. A provider's busiest second upwards was still a full one. That is probably history, which yields
only after the crowd's first second and no longer once it is over. Those arrivals more than doubled the swarm at once, and the p99 after a nap was 4.8 s. The full size has not been run.

| CPU for a night's arrival over QUIC, at 300 a second | Whole process | The greeting thread |
|---|---|---|
| Before the index had sieves | 7.9 ms | 1.3 ms |
| With one bit in memory for each prefix that a segment has | 2.9 and 3.1 ms | 1.2 ms |
| The greeting alone, at 500 a second | 0.8 ms | 0.7 ms |

The sieves take at most about 45 MB. A nap's lookup was not measured. If it takes half as long as a night's, the burst needs 2.5 of this machine's cores.

**One thread is not enough on this machine.** At 0.7 to 1.2 ms each, 1,100 arrivals need 0.8 to 1.3 of its cores, and an idle server's would probably be about half used. Over TCP that thread's profile is flat: two fifths in the kernel, which on
loopback includes the callers' side, a fifth in cryptography, and a quarter in allocation and tables. Only connections on several threads would gain much.
