# The simulated chain

## The problem

Every test needs a base chain that is real enough to catch bugs and whose bundles have honest sizes.
It must also be quick at three very different scales: a few tiny blocks for each of 100,000 seeds,
650 mean blocks on 2,000,000 outputs before each run, and 1,000,000 blocks that would take 100 GB to store.

## Decisions

**Histories are regenerated, not stored.** A file of blocks would have to be copied to each machine of
a run, and would still need the generator's state beside it. Making the history afresh takes seconds
(see below), so that was not built. A test pins one history's last hash, and another compares 1 thread with 4.

**The generator's coins sit in fixed slots.** Each transaction records what its slots held before and
after. That one record undoes a block, replays another miner's block, and says whether a displaced
transaction still fits a new branch. Two other designs were dropped on paper. A persistent vector for each
block would copy about 1 MB for a mean block and 20 MB for a full one. Making each peer rebuild a block from a recipe in its
coinbase fails when the block reuses transactions from a branch that the peer never saw.

**Reuse is counted, not drawn.** Dropping each displaced transaction with a fixed chance also drops its
descendants, so fewer than the asked share would survive. The generator keeps a transaction whenever the running share
is under the target. Over 6 mean blocks it is within 1 point of 0, 50, 80 and 100%.

**No free compression.** Each output's owner is drawn afresh, so a change script never repeats its
input's. Amounts, fees and lock times are random, and inputs and outputs are shuffled. What stays regular
is regular on real chains too: version, sequence, the 546 satoshis that carry tokens, and the payload coming last.
Every owner is P2WSH, where real traffic mixes P2WPKH and taproot, which flatters an encoding by about a bit for each output.
Plain bundles come to 99 KB mean and 793 KB full, against the 100 and 801 that the targets assume.

**Other transactions have one input and one output.** 3,000 transfers weigh 3.0 million units, which
leaves under 500 for each of the 2,000 others. That changes nothing in a bundle, but a provider fetches 257 KB for a mean block
where a real chain's has about 850 KB, so the lab understates that step.

**Peers pull a log.** Each node lists what it has taken, and followers fetch what they lack after the
line's delay. Parents always come first and a restarted node catches up, with no orphan handling.

## Speed

2,000,000 outputs and 650 mean blocks, on a machine shared with other builds, by the `pace` example of
`lab/basechain`. The first three rows are single runs; the last is the worst of three seeds. All but the first use 8 threads.

| Step | Fan-out | Whole blocks | Bare ids | Full node's start |
|---|---|---|---|---|
| First version (661a1b6) | 19.1 s | 15.2 s | 6.0 s | 40.4 s |
| Nonce search from a midstate (85368c9) | 1.2 s | 12.5 s | 4.3 s | 16.6 s |
| Random probes for a vacant slot, and the history applied while the next block is made (75b18ee) | 1.1 s | 6.2 s | 3.3 s | 12.5 s |
| Sixteen nonces at a time, vector Merkle roots, and ids drawn in bulk | 1.6 s | 3.7 s | 1.0 s | 7.7 s |

The first guess for the slow whole blocks was contention in the allocator, which a profile of 8 threads
seemed to show. A profile of one thread put 35% of all time in the search for a vacant slot: the fan-out fills slots
in order, so a scan from a random start crossed a million of them.

## What a real node taught

About 70 calls are made to both the simulated chain and `litecoind` 0.21, and their replies compared.
Two things differed. A bad taproot signature is refused with other words, which the simulation now uses.
And Litecoin does not replace by fee unless started with `mempoolreplacement=1`, so a fee bump or a
cancellation that works on the simulated chain is refused there by default. The comparison runs with that setting on.

Running the launch guide found a race: two nodes that start together both saw the usual API port free, and one died.

## Paying for a genesis

A wallet needs a node, a node needs a network file, and the file needs the genesis, which pays a wallet's key.
`token issue` breaks the circle with a bare seed that a wallet restores later. It pays the fee from a deposit to that seed,
and not from the full node's wallet, so it works the same on nodes that have none, the simulated one among them. It keeps no
record of its progress, and reads that from the chain each time, so a crash or a reorganisation can't make it issue twice.
