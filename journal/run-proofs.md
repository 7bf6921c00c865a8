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

## CPU features

The library picks its multiplication at compile time, and an ordinary x86-64 build gets the software one. That is three times slower at both ends. It still checks 180 Mbit/s of ids on one core.
Both builds give the same bytes. Setting `pclmulqdq` for the whole binary would drop processors from before 2010, and is not done yet.

## What is not built

Nodes don't use the proofs. In order, that needs:

1. The open points of [the review](run-proofs-review.md), which was a model's reading. No cryptographer has seen the construction.
2. A format for a run: the counts, positions and transactions of up to 30 blocks with shared lists, and the proof. By arithmetic that is 31 KB a block before any sharing.
3. Runs as pieces of the download scheduler, a log of them on relays, and replay and the wallet from blocks that lack their bare ids.
4. The guards: a provider's ledger hash that agrees, disputes that end in one plain bundle, and evidence of a false proof.
5. Proving in the background on providers. Its 9.7 GB is too much to turn on for every volunteer, and half as many blocks would cost about twice the bytes.
