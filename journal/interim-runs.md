# The two ends of a night

[The swarm](../docs/spec/swarm.md#runs) describes interim runs, and [the protocol](../docs/spec/protocol.md#9-runs) has their format.

## The problem

After [names](names.md), a night of 514 blocks took 25 to 27 KB a block, against a target of 18. A proven run takes 16 KB a block, and a bundle 90. The model's count of received bytes showed a bare run
and 20 bundles or more. A span was proven once 6 blocks followed it, and taken once 16 did, so 16 to 45 of the newest blocks came without a proof. A node that had gone to sleep inside a span also fetched that run's glossary.

The floor is 8.25 MB for 514 blocks, and the target allows 1.1 MB more. So the newest blocks could cost about half a megabyte, which is one proof and four bundles.

## The newest blocks

| Option | Verdict |
|---|---|
| Take whole spans sooner, and nothing else | A mean of 15 more bundles remains, which is 1.2 MB |
| Names in bare runs and bundles | By arithmetic they save 11 KB of 90, since 64 KB are other people's txids. No proof would cover the choices, so any relay could make editions |
| Separate runs of 5 blocks | A proof of 5 blocks has 156 KB, and one of 30 has 169 KB. A node would fetch up to five |
| A proof of the span so far, after every block | It saves two more bundles, but costs each relay that serves it 230 MB a day |
| **A proof of the span so far, after every fifth block** | Chosen. A node fetches one, and it needs no new message or format |

| Question | Choice | Why |
|---|---|---|
| Who keeps them? | Providers and dialable relays | A waking node joins those first. They fetch 37 MB a day more, by arithmetic, and other laptops fetch nothing |
| How deep must a run be? | 2 blocks, where it was 6 | Each block of depth costs every catch-up 80 KB. A deeper reorganisation only drops a run. Providers give a disputing visitor any block of that depth |
| Who takes proofs near the tip? | A node that was over 32 blocks behind | It would nearly always take other proofs anyway. A nap takes none that it did not take before |
| Which one does a node take? | The one that most peers offer, and afterwards only longer ones | A liar that kept changing its offer could otherwise keep the node from ever falling back to bundles |
| How does a woken relay get the whole run? | It builds that from its interim run and the later bundles | It has no bundles of the proven blocks, so each wake would have left a hole in its log |
| How long do other provers wait? | 2 blocks, where it was 10 | A proof now takes 20 s. Whole spans go first, so a slow prover leaves no gap |

Proofs as large as those of 5, 10 and 30 mean blocks took 17, 29 and 64 s of CPU, in a build for the machine's own processor. So the six proofs of a span take four times the work of one, or a seventh of a core.

## The oldest blocks

A ledger inside a span has spent some of what the run names. Its own bundles would give back the txids, but not the keys of owners that it has emptied. The ledger is a stack of layers, however, and the lower ones are an older
ledger. A check now reads only the layers below the span. Snapshots are 100 blocks apart and names hold for 90, so at worst one span in ten still needs its glossary.

Runs that start in the middle of a span would save about 150 KB more, by arithmetic. They would need further proofs and files for all of history, and were not built.

## Second copies

A trace of `full-night` showed three faults. The first parts of a run have proofs, so parts of 500 KB were taken for 80 KB. A few long messages that ended together passed for a quick line. And with two runs ahead, every part counted as urgent.
Those were mended together, so their separate gains are not known. The same change lets a whole night be asked for at once, and lets a node with dozens of TCP flows keep up to five long runs ahead. That last rule has not been measured with so many relays.

## What it gained

These are single modelled runs of `home-wake --size full`. Bytes are mean KB for one node, and waits are the slowest of each line.

| | Nodes, seed | Proven runs | Bare runs | Bundles | Unused | KB a block | Cable, DSL, mobile |
|---|---|---|---|---|---|---|---|
| Before | 500, 1 | 8,052 | 2,457 | 1,783 | 547 | 25.0 | 2.0, 4.4, 12.4 s |
| Interim runs, at a depth of 2 | 500, 1 | 8,672 | 0 | 1,342 | 306 | 20.1 | 2.0, 3.9, 9.1 s |
| That, fewer second copies, and provers of 22 s in place of 200 | 500, 1 | 8,758 | 0 | 1,065 | 149 | 19.4 | 2.1, 3.7, 9.0 s |
| The final code | 500, 7 | 8,355 | 0 | 2,193 | 190 | **20.9** | **2.2, 3.7, 10.7 s** |
| The third row, with a release that is 768 blocks old | 300, 1 | 8,622 | 0 | 426 | 89 | 17.8 | 1.9, 3.1, 8.5 s |
| The third row, on wallets' traffic, which took 39.6 KB | 200, 1 | 16,389 | 0 | 544 | 301 | **33.4** | 2.6, 5.4, 15.1 s |

The model had still charged provers the last release's 200 s. It now charges [the slowest time measured](prover-speed.md) for the quick provers.

**The scenario still misses 18 KB, and its oldest blocks bound it.** Its night starts at the release's own block, which is the first of a span. Relays that started from that release cannot build the span's run, and few have fetched it, so many nodes take 29 bundles.
That run also has the last block of the lab's fan-out and no names. The fifth row is no test of the target. It shows an ordinary night, which starts in the middle of a span long after a release. A release at the last block of a span would avoid the cost.
Cable's slowest node had no UDP in every row, and cable's median was 1.4 to 1.6 s on uniform traffic.

On real processes with real proofs, and blocks with 2,000 other transactions, 4 of 40 nodes returned at the small size, and received 20.7 KB a block. All 313 replies were right. The machine was saturated, so their waits of 2.9 to 4.7 s say little.
In another real run, the hosts' logs held a proven run that 0.4.0 had written. The three returning nodes ended with that same file.

## The newest 16 blocks come as bundles again

The figures above are from before this change. Proofs so near the tip [weakened promise 1](bugs/lagging-provider-misses-false-proof.md), so a node now replays a proven run only up to 16 blocks under the tip.
These are single modelled runs of `home-wake --size full`, with 200 nodes and seed 1.

| | Bundles, KB | KB a block | Cable, DSL, mobile |
|---|---|---|---|
| Proofs up to 2 under the tip | 680 | 18.9 | 2.2, 3.2, 8.7 s |
| **Proofs up to 16 under the tip** | 1,588 | 20.5 | 2.3, 3.5, 9.6 s |

| Other option, not built | Why it lost |
|---|---|
| Fetch no run that ends among the newest 16 | Hosts keep only their longest interim run, so no node would ever take one, and 16 to 45 blocks would come without a proof |
| Take the proven blocks again while a provider that is heard stands below them | One late provider would make every catch-up run twice |

## Longer proofs for old blocks

[This program](attempts/merged-outputs-and-long-proofs.patch) made one proof of each size, on a saturated machine.

| Merkle nodes | Mean blocks | Proof | For each block | Prover's memory | Prover's CPU |
|---|---|---|---|---|---|
| 64,410 | 30 | 168.9 KB | 5.6 KB | 7.2 GB | 64 s |
| 128,640 | 60 | 175.4 KB | 2.9 KB | 14.1 GB | 146 s |

That is 2.7 KB a block, or a sixth of a long catch-up. Fees and privacy are the same. **We did not take it.** A provider would prove by default only with 42 GB. Every relay would fetch and build all old history a second time, and the
checks that run ahead would hold twice the memory. The weekend already meets its targets on DSL and mobile, and its miss on cable is a node without UDP. It is the next step if long catch-ups must get shorter.

## Merged outputs

The same program encodes a run of wallets' traffic, on 2,000,000 entries, in which each party's coin rides on its token output. Only a buyer then adds an input. A taker's is always a stranger's payment, which is unkind to merging.
Both rows choose names from just two ledgers and over a bare past, so they compare only with each other.

| | Fetched for a block, without the proof | The whole run | A transfer's size, which sets its fee |
|---|---|---|---|
| Separate outputs | 22.1 KB | 29.8 KB | 335 vbytes |
| Merged outputs | 14.5 KB | 18.7 KB | 215 vbytes |

So merging saves a third of the bytes and of the fees, and it is the only change that could bring wallets' traffic near 22 KB. The ledger has as many entries either way, so memory is the same.
Privacy is mixed, by reasoning alone. A transfer has fewer outputs to link, but each output shows one owner's tokens and coin together, and its payload says which output is the change.

**We did not take it.** Coin on a token output is invisible to other BIP86 wallets, and any unmarked spend of that coin would strand the tokens. A signed offer or a maker's open swap would tie up the coin with the tokens.
Those are risks to money, against about 0.3 s of a night on cable and 3 s on a mobile line.

## The bare past

The model leaves the unmarked transactions out of all but the last 4,096 blocks, so every coin in the older ones came from a token transaction, whose txid has a name. Such a coin now has an unknown txid as often as an unmarked payment would have spent it first.
`home-weeks-away` then takes 16.1 KB a block, where it took 13.6. With 200 nodes, of which four return, cable took 40 s and DSL 129 s. None of the four had a mobile line.
