# Measuring the providers' load, and knowing when a wait is void

The one run of [200,000 nodes](scale.md#two-hundred-thousand-nodes) collapsed, and could not say why. It had no figure for what a provider's line was offered,
none for why nodes called, and none that told a slow product from a slow host. Its `busiest_host_cpu` even counted cores that the run could not use: a run of 1,500 nodes
on nine cores of 32 read 0.74 while a process stood still for 14 s. [docs/lab/README.md](../docs/lab/README.md#load) describes what is measured now.

## A form that stays small

| Option | At 200,000 nodes |
|---|---|
| Scrape each node's `/metrics` every second | It wakes every idle process, on hosts whose load is the question |
| A line in the record for each call | About 140 calls for each node in a mass wake, so 28 million lines |
| **A node tells its runner only when it has called, and the runner sums each second** | One line a second for each machine, and one for each server |

We took the third. A run of 290 s has a `load.json` of 215 KB at any size of fleet. The model gives the checker the same observations, so both players share one report.

## The line in front of a provider

The old line was inside the process, behind the kernel. It never saw a SYN or the hello of a caller that was shed, and it never dropped a TCP byte.

| Option | For | Against |
|---|---|---|
| Network namespaces, with `tc` or a TUN device | It sees every packet, even while the provider hangs | It needs root, which the lab does not |
| A proxy in the runner | It outlives the provider | Every TCP caller would come from the proxy's address, and the door's shares and the call-backs go by that |
| Slow the old line by the scale | No new code | At 110 kbit/s one packet takes 90 ms, where the real line takes 0.1 ms |
| **A front in the provider's process, to which callers announce each SYN and hello** | No privileges, true addresses, and no added time | It has no figures while its host is paused or down, and it counts no bare acknowledgements |

An outside rig with namespaces and TUN devices had measured 0.6.0 on the same scaled lines. For a wake of the whole fleet it gave 13 and 34 s for the tokens, 51 and 78 s for both totals,
and 487 Mbit/s at the mean provider. The [baseline](#baseline) is close to all five, although it has monitors and real liars. That is our only check of the front.

The model still slows the lines themselves. With 100 nodes that each stood for 2,000, which is 50 kbit/s, and three providers, 80 nodes never came back from a restart of all.
We first took that for a collapse. With 1,000 nodes that each stood for 200, all were back in 95 s, or in 102 s with 14 providers. So the scaled scenarios give the model that size.

A provider's burst of refusals was 1,000 on any line, which stands for 909,000 here. It is now at most 85 ms of the part of the line that refusals may take.
That is the same at 100 Mbit/s, and is right for a real provider on a slower line too, so the product needs no setting for the lab.

## Valid and void

| Signal | Why not, or why |
|---|---|
| The share of the cores that was busy | Every run below reads 1.00 in some second, whether it was valid or not |
| `/proc/pressure/cpu` | It covers the whole machine, and other work had most of ours |
| `/proc/schedstat` | Our kernel has none |
| The kernel's count of UDP drops | A paused provider's socket overflows by design |
| **Each watched thread's own time in a run queue, and each running host's own socket** | Both belong to the run, whatever cores it has |

The rule adds up each second's worst thread, so it errs towards void. Its limits are a judgement, and no measurement fixed them. Two first versions were wrong:

- Every wake was void, since a node seemed to have stood still for up to 6 s. The runner had counted the time for which the machine was idle before the sleep.
- A delay of 0.27 s in one wait of 1.3 s voided an event whose median was 13 s. A short wait is now allowed what the median one is.

The rule did catch what it is for. When three runs shared five cores, threads queued for 16 s of one 71 s wait, and that run was void. Its waits hardly differed from the valid run's, as a jam at the providers hid the hosts' delay.

## The timed sample's relays

Cutting the sample off from all other relays would leave it without blocks, and providers name relays from the whole fleet. So the lab steers the sample's dials to its own relays,
and starts those first, so that they hold the providers' places. Reserving the places would need code in the provider, or a tap that changes how it treats every other node.
The price is that rotation gives the places away within 16 minutes. This has run on loopback only, with a sample of four nodes, so nobody knows yet what it gains.

## Baseline

The build was `32f387f6` in release mode, from before nonces went by datagram and before the new vote. It ran 220 real nodes that stand for 200,000 on five cores, with seed 1.

| Scenario and wait | Run | p50 and p99 | Tokens alone | Offered to one provider, in and out | Dropped |
|---|---|---|---|---|---|
| `scaled-wake`, the wake | **Valid** | 46 and **76 s** | 13 and 41 s | 729 and 67 Mbit/s | 63% |
| | Void | 47 and 72 s | 13 and 37 s | 640 and 80 Mbit/s | 61% |
| Its blocks | **Valid** | 1.9 and 66 s | 1.8 and 3.7 s | | |
| `scaled-orders`, the orders | **Valid** | **155 of 165 never ended** | | 91 and 87 Mbit/s | 0.1% |
| Its blocks | **Valid** | 2.0 and 49 s | 1.8 and 2.9 s | | |

Every promise held in all of them.

- **Most calls in a wake are not the wake's own.** For the full fleet, 3.5 million were for the start, 5.2 million were questions, 4.9 million were to providers that seemed unheard, and 3.6 million were for wallets.
- **Orders fail with hardly a dropped packet.** Of the 165, 153 ran out of time because no provider said whether the offer's coins were unspent. The providers sent about 80 Mbit/s throughout.
  With `scale = 1` all 165 bought, and a provider sent up to 0.4 Mbit/s, which stands for about 360. So the demand is real. But the very first orders failed too, and a scaled cap makes each
  answer take 909 times as long. We have not separated the two causes.
- **A dissenter draws the whole fleet.** In the first 40 s of its lie, the provider that dissents from every block was offered up to 1,570 Mbit/s, and the others under 70. After a reorganisation of 20 blocks, in a void run of a debug build,
  it was offered 170 to 820 Mbit/s for three minutes, and blocks' base-coin totals took 48 s. [Those were wallets' calls for addenda.](full-line.md#keeping-honest-crowds-below-the-line) The report's peak is of any provider, so read `load.json` before blaming the honest ones.

## With nonces by datagram

One more run of `scaled-wake` had datagrams and the new vote, in a debug build. The wake was valid, and its blocks were void.

It took 4.0 s at the median and **27 s** at the p99, or 3.4 and 12 s for the tokens alone. A provider was still offered 331 Mbit/s, and 36% of the bytes were dropped.
The full fleet sent 5.8 million datagrams on arrival, which is 29 for each node. It still made 1.2 million dials for wallets and 0.9 million for the start.
