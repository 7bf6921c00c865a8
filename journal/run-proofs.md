# Run proofs

## The problem

A catch-up runs at line speed, and 64 KB of a mean block's 90 KB are the ids of other people's transactions. Those ids can't be compressed, and a
node needs each one to know that it is unmarked. Only a proof can stand for them.

## The spike

A throwaway program showed that Plonky3's binary-field prover does this on stable Rust. It gave one row to each SHA-256 compression, with the library's own circuit.
The library's stock proof was 0.95 MB for 20 blocks, because it sends every column's value. Three sumchecks of our own removed those and did the wiring.
Binius64 and Flock were not on crates.io, and Stwo needs a nightly compiler. The spike's single runs, on a shared EPYC:

| Blocks | Prover's CPU, native | Prover's memory | Proof | Check: native, ordinary build |
|---|---|---|---|---|
| 1 | 3.8 s | 0.5 GiB | 135 KB | 63, 128 ms |
| 20 | 53 s | 8 GiB | 170 KB | 82, 203 ms |
| 40 | 81 s | 16 GiB | 177 KB | 113, 475 ms |
| 40, over GF(2^128) | 54 s | 5.4 GiB | 458 KB | 224 ms |

In an ordinary build, one core checked slower than a 40 Mbit/s line delivers the ids.

## One row for each node

A proof's size and the prover's memory follow the trace's padded size. Three rows of 32,768 columns spent 98,304 bits on a Merkle node. But the second of a node's three
compressions hashes only padding, so its schedule needs no gates, and half of the third's message is padding too. A circuit for the whole node has 62,485 columns and fits in 65,536.
That meant writing the circuit ourselves, and not using the library's. It is one function that the trace, the zerocheck and the verifier all run, and a test compares it with `bitcoin_hashes`.

Both were built with carry-less multiplication and nothing newer, and each filled 2^32 bits. One run each, on a saturated machine:

| | Spike | Now | Gain |
|---|---|---|---|
| Mean blocks in a proof | 20 | 30 | |
| Proof, for each block | 8.5 KB | 5.6 KB | A third, nearly all from the new row |
| Check, for each block | 4.0 ms | 1.0 ms | Four times |
| The same in an ordinary build | 10 ms, from the table above | 2.9 ms | |
| Prover's CPU, for each block | 3.3 s | 3.6 s | None |
| Prover's memory | 8.2 GB | 9.7 GB | Worse |

We expected the prover to gain a third as well. It did not. The spike had link-time optimisation and no overflow checks, and the two were not separated.

Three changes make the check quicker, and they were measured only together. The wires fell from about eleven for each node to two. The verifier no longer expands
the circuit symbolically to learn its degree. The flags became one slot, so the trace is opened at two points and not three. In a check of one block, over 40% of what is left is the library's ring switch.

The constant 1 and the mark are input columns that a wire fixes. So the gates have no constant term, padding rows are all zeros, and one circuit serves every network.

## An ordinary build

The library picks its multiplication at compile time, and an ordinary x86-64 build gets a software one that takes about 100 ns. Setting `pclmulqdq` for the whole binary would make it crash on old processors and on
some virtual machines, and any `RUSTFLAGS` would silently undo it. So we looked at what a check multiplies.

Nearly all of its 600,000 products can have one factor fixed: `β` along the wires, `ρ` across the gates, and one challenge for each halving of a table. Multiplying by a fixed element is linear over GF(2), so 24 table
lookups do it. The same tables fold a known txid, which had taken a step for each bit. A full proof's check fell from **79 ms to 29 ms** on one machine. With the instruction it had taken 25 to 30, and now takes about 20.
A quarter of what is left is the library's ring switch, which does not depend on the proof's size.

## Our own zerocheck

The library's zerocheck did four rounds on bits and then held 6 GB of field elements, which was the prover's peak. It also had to be stopped halfway, through stand-in types that a reviewer had to trust. Ours does six rounds on
bits, by running the circuit on words at the 729 points of {0, 1, ∞}^6, and so holds 1.5 GB. The verifier sees one more ordinary sumcheck. Single runs, for 30 mean blocks:

| | Before | After |
|---|---|---|
| CPU, ordinary build | 356 s, on a busy machine | 204 s, on an idle one |
| The same for 3 blocks, on one machine | 47 s | 25 s |
| CPU, with `pclmulqdq`, on a busy machine | 107 s | 59 s |
| CPU, built for its own processor, on a loaded 8-core machine | | 84 s |
| Memory | 9.9 GB | 7.0 GB |
| Proof | 168.5 KB | 169.1 KB |

The peak is now in the library's opening, which holds the codeword and two tables of 2^26 elements. A third of an ordinary build's time is the library's additive transform. Tables could take about a quarter off the whole, by
arithmetic. That was not built, because a provider gains more from one compiler flag, and no trader waits for the prover.

| Nodes in a proof | 4,096 | 8,192 | 16,384 | 32,768 | 65,536 |
|---|---|---|---|---|---|
| Memory | 0.46 GB | 0.90 GB | 1.75 GB | 3.5 GB | 7.0 GB |
| Proof | 134 KB | 140 KB | 156 KB | 163 KB | 169 KB |

## WHIR's parameters

Each row is one run with `pclmulqdq`, and all but the first ran side by side on a busy machine, which added about a third to their times.

| | Proof | Memory | CPU |
|---|---|---|---|
| **Rate 1/4, a first fold of 5, and 20 bits of grinding** | 169 KB | 7.0 GB | 59 s |
| A first fold of 4 | 164 KB | 7.5 GB | 109 s |
| A first fold of 6 | 186 KB | 6.7 GB | 77 s |
| That, with later rates falling by 16 | 178 KB | 6.7 GB | 89 s |
| 24 bits of grinding | 162 KB | 7.0 GB | 89 s |
| Rate 1/8 | 137 KB | 9.7 GB | 119 s |
| Rate 1/2 | Over the limit of 262 KB | | |

Only rate 1/8 gains much: 1.1 KB a block, or 4% of a run. It was not taken, because it gives back all the memory that was saved, and fewer volunteers would prove.

## Rooflines

Milliseconds of one core for each run of 30 mean blocks, in an ordinary build, on an idle 8-core virtual machine. A night has 17 runs and 2.5 s, and three weeks have 960 and 120 s.

| Stage | Floor | Measured | A night | Three weeks | Can it run beside the rest? |
|---|---|---|---|---|---|
| Download of 807 KB, on cable | 65 | | 1.1 s | 62 s | |
| Decoding and txids | About 1: hashing 1 MB in 16 lanes | 7.4 | 0.13 s | 7 s | On any core |
| The proof | About 8: 600,000 products at the instruction's 5 ns, and the ring switch | 29 | 0.5 s | 28 s | On any core |
| Lookups, rules and ledger hash | About 2: 17,000 cache misses | 34 | 0.6 s | 32 s | Lookups run ahead. The rest is one thread |
| The address index and snapshots | About 2: sorting and writing 12,000 changes | 21 | 0.4 s | 20 s | As tasks |

The last two rows are from `kestrel lab bench replay --load mean`, which also logs each bundle, as a run's blocks are not. The work comes to 1.4 cores at cable's speed, and no one thread needs much over half of the line's time. So the
line is the bottleneck on cable and below, with a processor twice as slow too. On fibre all four cores would be busy.

Replay is furthest from its floor, and was not changed. Most of its lookups' time goes on checking index pages again for each block, which `late-damage.md` found to be necessary. Checking them once for each run would be the next step.

## Who has checked it

No cryptographer has seen the construction. [The review](run-proofs-review.md) was done by models.
