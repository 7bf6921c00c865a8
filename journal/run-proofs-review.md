# A review of run proofs

Models did this review, and no person. None of them wrote the code. It is not an audit, and no cryptographer has seen the construction.

A first model only read `crates/proof` at `97a777f`. It left seven points about tests and limits, which the author closed, and it corrected [the specification](../docs/spec/run-proofs.md).
A second model read and ran the code at `69bcc90`: the proof, the run's format, the parts of Plonky3 that the verifier calls, and the guards. The rest of this page is the second review, except where it says otherwise.

**In the construction it found nothing open.** It found no way to prove a false statement, to pass a true proof off as false, or to panic or exhaust a node. That rests on a library and on
theorems that it [could not verify](#not-verified). **In the guards it found faults**, which are now mended. [Two limits remain](#what-remains), in which the guards promise less than they were meant to.

## The construction

### What was argued

The specification has the argument for each wire. These are the steps between them.

| Question | Finding |
|---|---|
| Do the inputs fix a row? | Yes. Each gate sets one new column from earlier ones. Wires fix every input but hidden leaves, and the right child of an odd node, which flag 5 ties to the left. Unused columns have coefficient 0 |
| Can a real row pass for padding? | No, because a wire sets its constant to 1. Padding need not be zero, and no wire reads it |
| Is the sumcheck of step 2 sound? | Yes. The verifier itself fixes the sum at 0, and takes exactly one cubic for each variable. `eq` has degree 1 and the error degree 2. The four nodes are a group under addition, so one denominator serves. A zero `eq` refuses the proof |
| Is each challenge drawn after what it tests? | Yes. `α` and `τ` follow the commitment, `ρ` the operands, and each round's challenge that round. The statement's digest comes first, and has every length |
| Is multiplying by tables exact? | Yes. Multiplying by a fixed element is linear over GF(2), and the tables hold its image of all 192 bits |
| What statement do a run's bytes give? | The roots come from headers that hash to the block asked for. Every named txid is the hash of bytes that the ledger then replays, so no txid is on trust. Each block has exactly one proof, or is checked as a bundle |
| Can a true proof be framed? | The framer chooses the header, the bundle and the statement, and needs two different trees with one root and a coinbase first in each. At one depth that needs a collision, or equal siblings, which both forbid. At two depths it needs a hash with 27 zero bytes |
| Does the library check its proof's shape? | Yes, in all that was read: the counts of rounds, queries, claims and samples, the sizes of caps, rows and the last polynomial, and that repeated queries agree. Its checks on drop stay silent during a panic, so `catch_unwind` is not bypassed by an abort |
| Are there enough queries? | By the reviewer's own arithmetic, yes. At rate `r` a query gives `-log2(1.05·√r)` bits. 91 queries at 1/4 and 20 bits of grinding give 104.6, and every later round gives 104 or more |
| What can a peer's bytes cost? | A proof has at most 256 KiB, and the first false one ends a run's check. A proof of zeros for the largest statement was refused in 68 ms on a busy machine. A run decodes to at most 30 MB and one more transaction, and is then copied once or twice |

### What was run

| Attempt | Result |
|---|---|
| One flipped bit in each 8 bytes of a proof, 13,255 in all | All were refused, with no panic |
| 190 openings with a list cut, lengthened or emptied, an option dropped or a number changed | The same. This is now a test |
| Whole proofs made with four wrong heights of Merkle cap | All were refused |
| Whole proofs of 40 traces with one flipped cell, nearly all drawn at random | All were refused |
| 200,000 products in GF(2^192) against schoolbook arithmetic, 2,000 of them also by tables | All agreed |

The reviewer then removed 21 checks, one at a time, from prover and verifier alike. The author had earlier removed these and others, such as each flag and each field of the digest.

| Removed | The test that failed |
|---|---|
| The root's wire | `another_tree_cannot_stand_for_the_root` |
| A node's wire, left or right | `a_node_cannot_be_cut_from_its_parent` |
| A named leaf's wire, left or right | `a_named_transaction_cannot_be_changed` |
| The flags' wire | `a_repeated_tail_is_refused` |
| The gate that finds a hidden marked leaf, left or right | `a_marked_leaf_cannot_be_hidden_on_either_side` |
| The gate that finds equal children | `the_circuit_hashes_as_the_base_chain_does_…` |
| The sum of step 2, or of step 3 | `a_false_gate_is_refused`, `a_false_gate_is_refused_when_…` |
| The sum of step 4; the last claim of step 3, 4 or 5; the opening | `a_sumcheck_over_other_tables_…` |
| The sum of step 5 | `a_marked_leaf_cannot_be_hidden_on_either_side` |
| The agreement of later rounds | `a_round_that_contradicts_…` |
| The rounds or the operands, from the transcript | `every_message_is_bound_…` |
| The powers of `β`, so that all wires weigh the same | **No test of the wires.** Each lie broke one wire, and two lies cancel only together |

That gap was in the tests, and not in the verifier. `two_lies_cannot_cancel_…` and `two_false_gates_cannot_cancel_…` now close it. With `β` and `α` set to 1, the verifier accepts their false proofs.

### Not verified

- The theorems behind the library's 100 bits, one of which is in a preprint. Nor that they cover this additive domain and the library's stratified queries.
- That the commitment is extractable, which a proof of knowledge needs. That is the usual result for Merkle trees with a random oracle, but the library's figure is for soundness.
- The algebra of the library's ring switch and of its batching of claims. Their control flow was read, with that of WHIR's verifier and the walk of a Merkle multiproof.
- The library's field arithmetic in builds other than ordinary x86-64, which use other code.
- That the specification is enough for a second implementation. It leaves the library's transcript and caps to the code.

The library is a release candidate, and we know of no audit of it. The guards exist for these reasons.

## The guards

These were read: the disputes, the spread of evidence, the store's trail and notes, the log of runs, and the wallet's reading of a proven block. They were not run over sockets or under load for this review.

| Requirement | Finding |
|---|---|
| A proven ledger is shown only after a round, with a provider agreeing | It holds, also after a restart, which shows only a ledger whose proofs were confirmed |
| Whoever disagrees gets a dispute, under one deadline, and a liar costs one block | It holds, within the two limits below |
| Anyone can check the evidence, it spreads, and it ends the version | It holds. A relay then drops its proven runs, also those whose check was under way |
| A node that has a block's bundle checks each run against it | It holds |
| Plain bundles always work | It holds. A provider's ledger never takes a proven block, no release can be built from a proven ledger, and a release's audit takes no proofs |
| A relay passes on nothing that others must take on its word | It holds. It serves runs before its own disputes end, but each receiver checks the proof itself |

### Findings

The first four matter only once the proof system is broken. The reviewer showed the first two by failing tests, and found the others by reading. It read each fix, and ran the tests of the first three and the fifth.

| Finding | Fix |
|---|---|
| After a rollback that stayed above the last proven block, a provider still counted as heard on the undone blocks. If they came again by a false proof, the node showed the false ledger during the honest provider's dispute | A rollback takes that standing away |
| A false run could repeat a wallet's old receipt. Its inputs are spent, so no ledger hash differs, but the history then gave 0 tokens for 500, for good | A proven transaction with no effect overwrites nothing |
| A provider has past hashes only from its first snapshot or its upgrade, and lost every dispute about an earlier block. Just after an upgrade, one backer of a false run would have beaten thirteen honest providers | The node takes those blocks plain, if such providers are as many as the backers |
| A node that was killed between learning of a false proof and going back gave the false ledger as its last verified one | Learning that withdraws the confirmations |
| Any peer could offer a valid run that proves one block. Providers then counted the span as proven, and most of the gain was lost | A proven run must be [lean](../docs/spec/wire.md#runs) |
| A node's tables said that its ledger rests on proofs in bytes that release 5b2e521 passes over, under the same version | They have version 2 |
| The specification excused a run of another version, and the code did not | The specification now follows the code |

### What remains

The first two are the limits. The reviewer saw each on the scripted bench, with a verifier that accepts anything.

- One honest provider is enough only if its past hashes reach back to the false block. With 8 backers and 6 honest providers whose hashes did not, the node showed the false ledger.
- Liars who are half of the roster can say that they cannot name a block. The node then takes no proofs until it restarts, so they cost it more than a block each. Its balances stay right.
- Evidence may have 4.77 MB, and a message holds 4.2. A forger could fill its statement and coinbase so that the evidence against a block of nearly 1 MB cannot spread. Each node's own dispute still works.
- A wallet keeps a transaction that a false proof invented for it, as one that was never mined. It is in no figure, but it stays in the file.
- A lean run may still pack its transactions badly, and the network keeps the first run that it meets. That costs bytes only.
