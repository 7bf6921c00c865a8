# Fresh seeds and the full fleet, after the downlink's budget

## The questions

None has an answer for this version, and each needs more cores or memory than the development machine has. One machine of 32 cores and 64 GB should do.

1. Do 50,000 fresh splits and 10,000 fresh runs of `lab faults` pass, with none that never becomes ready?
2. What do the modelled `storm-release`, `all-wake` and `storm-reorg` take with 200,000 nodes?
3. Why did the modelled `scaled-orders` go [from 5.1 to 8.0 s](bugs/orders-fill-providers-lines.md)? What are an order's 20 calls, and which could go?
4. Is QUIC's smaller window why [a full block took 42 s](climb.md#the-jam-again) on capped, lossy links, where 0.7.0 took 32?

All runs are of `eb8d7aac` unless a row says otherwise. They took 34 core-hours.

## Fresh seeds

| Check | Seeds | Runs | Wrong answers | Failures |
|---|---|---|---|---|
| Both tests of drawn splits, over TCP | 50,000 from 110,000,000 | 100,000 | None | One, by the test's fault |
| The same by datagram | 50,000 from 111,000,000 | 100,000 | None | None |
| `lab faults --family all` | 435 from 112,000,000 | 10,005, with 1,520,808 replies | None | **One never became ready,** under a stated limit |

0.7.0 fails both seeds too.

- **Split 110026300** sleeps until second 892, and the bench's blocks are all dated at its start. The node followed the valid chain to its tip, and rightly said `chain_quiet`.
  In just that case the test now mines a block, which the node must show. No seed that passed before gets that far.
- **`broad` 112000136** is [one no against one backer](bugs/dead-providers-no-holds-node.md). Both of two providers signed block 34, and one fell silent for good. The miners then switched to a branch that forks at 30.
  A node that had been cut off got that branch and the silent provider's statement together. The run ends 23 blocks past that tip, and a no lasts for 102. We inferred the note from the standings. The model's check still makes no allowance for this.

## The model

These are single runs with seed 1 at the small size. Every promise held in each, and **each misses its target.** Three figures are for cable, DSL and mobile lines.

| Scenario | Nodes | Median | p99 | Target | 0.7.0 | Longest | Core-hours, memory |
|---|---|---|---|---|---|---|---|
| `all-wake` | **200,000** | 0.70 | **6.1** | 4 | 5.6 | 15.4 | 4.1, 59 GB |
| `storm-reorg` | 100,000 | 1.42 | **2.26** | 2 | 2.3, at 200,000 | 3.2 | 2.4, 40 GB |
| `storm-release` | 40,000 | 3.4, 8.0, 23.2 | **16.5, 17.3, 32.3** | 12, 15, 30 | 36, 31, 151, at 5,000 | 35.7 | 3.3, 17 GB |

- **`all-wake`'s tail grows with the fleet,** from 3.4 s with 4,000 nodes. Its median fell from 0.7.0's 0.93 s, and its p99 did not. The slowest hundredth has headers after 0.4 s, waits 2.9 s for its first data, and 3.6 s for the rest. A provider sent **319 copies** of one block.
- **`storm-reorg`** has the tokens in 1.94 s. Its blocks' p99 is **11 s** against 1.2, since the second block [waits behind the new dissenter](large-model-runs.md#a-new-dissenter) for the third.
- **`storm-release`** had no rollback. Its p99 was 20, 22 and 38 s with 10,000 nodes, and falls as the cold start becomes a smaller share. A provider sent **25.8 copies** of a block, against 20.

**Two did not fit at 200,000.**

- `storm-reorg` held 60 GB before the reorganisation, and we ended it at 64 GB during that. Compressed swap did not keep up. It needs about 75 GB.
- `storm-release` played 1.07 modelled seconds in each second with the machine to itself, on 18 of its 28 threads' cores. Its 3,758 s need an hour or more, and we stopped it at 20,500 nodes. By extrapolation it needs 18 core-hours and 60 GB or more.

## Orders did not grow slower

The step from 5.1 to 8.0 s was the spread of single runs. The p99 of 750 orders is the eighth slowest.

| `scaled-orders`, seeds 1 to 5 | Median | p99 | Mean p99 | Blocks' p99, against 3 |
|---|---|---|---|---|
| `70e2a9fb` | 0.95 to 1.13 | 5.1, 8.8, 6.2, 7.4, 5.9 | 6.7 | 2.1 to **3.4** |
| `eb8d7aac` | 0.98 to 1.18 | 6.7, 6.6, 6.0, 8.1, 5.2 | 6.5 | 2.8 to **3.8** |
| The same with no notes of taken offers, seeds 1, 2 and 4 | 0.49 to 0.58 | 2.8, 3.2, 3.0 | 3.0 | 2.6 to 2.9 |

Callers shed vary as widely, from 0 to 33,400 in the new build, so our guess about the door was wrong too.

**The 20 calls are dials,** and eight go to the two dead providers. [A patch](attempts/trace-all-and-no-cut.patch) traced every host with seed 1. The old build's counts are within 0.3 of these.

| For each order | To the 12 that answer | To the stopped and the hung one | Answer's median and p99 | In `70e2a9fb` |
|---|---|---|---|---|
| Dials | 12.0 | 8.6, of which 6.6 are for submissions | 0.24, 1.2 | 0.24, 1.3 |
| Recent swaps | 12.0 | 2.0 | 0.56, 3.3 | 0.52, 4.9 |
| Shortlists | 14.8 | 2.5 | 0.55, 4.8 | 0.52, 6.4 |
| Listings | 0.7 | | 0.13, 2.4 | 0.12, 1.9 |
| Whether coins are unspent | 2.7 | 0.5 | 0.45, 6.0 | 0.48, 7.8 |
| Submissions | 13.6 | 8.9 | 0.21, 4.5 | 0.26, 5.9 |

**The tail comes from the notes of taken offers.** Answers slow down from each block to the next, from a median of 0.3 s to 1.0, and recover at the block. Most of the slowest orders begin in the last 6 s before one.
The notes grow in just that way, and with `TAKEN_GAP` at 2,000 s the tail halved. Once answers take over 1.5 s, an order asks again: the slowest hundredth asks for three rounds of shortlists, and nearly three about its coins.
The notes are a fixed cost of a provider's members, which a scaled fleet [multiplies](order-cost.md#a-crowd) by 200. So this tail is probably the lab's. We did not run it with unscaled members.

We changed nothing, since nothing that matters can go cheaply:

| What could go | Why it stays |
|---|---|
| Repeated submissions to dead providers | They cost the live ones' lines nothing, and reach one that returns |
| Recent swaps | The model asks for them in every order. A real node asks only while its own blocks have under 25. They share the shortlist's dial, and the model's answers are 3 bytes |
| The notes | At three times the scale only 30 of 750 orders were bought without them, against 35 with them on `416e955d` |
| Dials to all 12 | This is the load that grows with the orders. Asking fewer changes what most providers' word means, and whether one honest provider is enough |

## The window explains only part of the jam's slowdown

[The jam's script](attempts/jam-timing.py) played its full block with 200 real nodes and 20% loss, in release builds side by side. The same patch switches off the cut and the lower floor of `507af333`, and keeps its packet a second.

| 20 KB/s a node, three runs each | Median | p90 | Sent, in blocks |
|---|---|---|---|
| 0.7.0 | 22, 25, 28 | 41, 41, 44 | 4.3 to 4.4 |
| `eb8d7aac` without the cut | 23, 28, 30 | 49, 50, 52 | 4.0 to 4.4 |
| `eb8d7aac` | 28, 30, 38 | 50, 50, 54 | 3.1 to 3.3 |

So the slowdown repeats on one machine. The cut may cost some of the median, and saves a quarter of the bytes. **The p90 is a fifth longer with or without it,** and that cause is still unknown.

With 60 KB/s a node, four runs of each had medians of 18 to 24 s, and none stood out. But in all eight of the other two builds' runs, the lines delivered over a tenth of the packets late for a while, so those prove little.
