# A review of run proofs

A model that did not write the code read `crates/proof` at `97a777f` against [its specification](../docs/run-proofs.md). It ran nothing: no build, no test and
no forged proof. So every "a test would fail" below is reasoned, not seen. This was a short reading, and it is not an audit.

**It found no way to prove a false statement.** It found one essential check that no test guards, one slow path, and a gap in the written argument.

## Open

1. *Since mended.* No test guarded the check that joins a sumcheck's rounds, without which anyone could prove anything. `a_changed_proof_is_refused` aimed at it,
   but a later check gave the same error. `a_round_that_contradicts_the_one_before_is_refused` now fails without it.
2. **Only the vector guards what enters the transcript.** Prover and verifier share `draw` and `digest`. If `draw` observed nothing, or the digest left out the named txids,
   only the tests that use `run-proof.bin` would fail, and that file is made afresh for each version. Either change would allow forgeries. The five changes in
   `a_true_statement_is_proven_and_the_proof_fits_no_other` include no change of a txid alone. The same gap covers the operands before `ρ`, and `gate_value` before `β`.
3. **`Statement::push` takes quadratic time.** Each call counts the nodes of all earlier trees again. A statement of 65,536 tiny blocks, which the limits allow, costs about
   2^31 visits to a tree before any proof is read. A running total mends it. It matters once a peer can choose the length of a run.
4. **Every lie that is proven is in a statement of one block, and nearly all are at its lowest level.** No test cuts a node from its parent higher up, repeats a whole
   subtree, hides a marked odd last leaf, or lies in a second block. One loop makes all of those wires, and it reads as right. No test has children that differ in one bit only.
5. **`Statement::push` takes marked txids, not transactions.** The caller must hash each one itself, and no type makes it do so.
6. **The prover's bytes are fixed only while `p3-maybe-rayon` runs without its `parallel` feature**, as it does now. With it, grinding returns whichever nonce a thread finds first.
   Any crate in the build could turn it on. Proofs would stay valid.
7. No test proves a trace of over 512 rows, and the largest has 65,536. Only the benchmark goes further.

## Would a test fail without it?

Each constraint on wires was taken as removed from `wiring::wires`, and each check as removed from the verifier alone.

| Check or constraint | The test that would fail |
|---|---|
| The commitment enters the transcript | Any honest proof, since the prover's transcript has it |
| The zerocheck's sum is 0, and it has all its rounds | `a_changed_proof_is_refused` |
| `gates.sum == rows.sum` | `a_false_gate_is_refused` |
| The gates' summand | `a_sumcheck_over_other_tables_…`, case `Gates, 0` |
| `columns.sum == mix(operands)` | The same, `Gates, 1`. It falsifies `a`, and never `b` or `c` |
| The columns' summand | The same, `Columns, 0` |
| `wires.sum == total` | Every test that calls `fails_only_at` |
| The wires' summand | `a_sumcheck_over_other_tables_…`, case `Wires, 0` |
| The opening, for each of its two values | The same, `Columns, 1` and `Wires, 1` |
| A sumcheck has the right number of rounds | `a_changed_proof_is_refused`, but only because the panic that follows gives another error |
| A sumcheck's rounds agree | **None** |
| `catch_unwind` | **None** is known to make the library panic |
| The length, the version, and no trailing bytes | `a_changed_proof_is_refused` |
| The wires for a root, a node and a named leaf, and flags 1 to 5 and 8 to 15 | The tests that the specification names |
| Flag 0 is 1 | `a_row_cannot_drop_its_constant`, which never calls the verifier |
| The unused flags are 0 | **None.** No gate reads them, so nothing rests on it |
| Any one gate | `every_column_but_the_inputs_is_set_once_from_earlier_ones`, which counts them |
| A statement has at most 65,536 blocks | **None.** Only the limit on nodes is tested |
| The statement's other rules | `a_statement_takes_only_what_a_bundle_could_hold` |

## What held

| Question | Finding |
|---|---|
| Free columns | The inputs fix every column that a gate sets. Wires fix all inputs but hidden leaves, and the right child of an odd node, which flag 5 ties to the left. The last 3,051 columns have coefficient 0 |
| Padding rows | They need not be zero, but no wire reads them. A real row can't pass for one, because a wire sets its constant to 1 |
| The transcript | The commitment comes before `α` and `τ`, each round before its challenge, the operands before `ρ`, and `gate_value` before `β` and `γ`. `wire_value` is never observed. It must equal a reading of the ring switch's tensor, which is observed with both points before the next draw. A commitment is observed without its length, but the Merkle check fixes that length |
| The gates' weights | The library weighs gate `i` of `n` by `α^(n-1-i)`. `gates_left` and `powers_at` agree. A mismatch would refuse honest proofs, and not admit false ones |
| The points | All tables put the highest variable first. A bit's index is its column and then its row, and a wired column is six zeros, the slot and the bit |
| `OneGate` | The library takes only degrees from it. Degree 2 gives rounds of degree 3, as the real gates need. The library's last check is replaced by steps 3, 4 and 6 |
| Booleanity | The first oracle's rows are decoded as GF(2^64), and every element of that field is 64 bits. A codeword that agrees with it beyond the Johnson bound is over that field too |
| List decoding | WHIR's first out-of-domain samples come after our challenges, so steps 2 to 5 face the whole list. It has at most 10/rate = 40 entries |
| The bound | The degrees are 61,719 for `α`, at most 262,144 for `β` (four wires a row), and at most 224 for the rest. That is 324,087, under 2^19 |
| Overflow | Counts and positions are at most 65,536 before they become `u32`. Indices are under 2^18 |
| Memory and time | The length is checked before decoding. That is the only limit, since bincode ignores its own on a slice. Our loops are sized by the statement, and the counts of rounds and queries are compared with the parameters before use. No profile sets `panic = "abort"` |

## What was corrected in the specification

- It called a statement true if suitable hidden txids *exist*. They nearly always do, since SHA-256 compresses. The argument needs a proof of *knowledge*, and now says so.
- It said that only a collision gives a root two bundles. A hash with 27 zero bytes would too.
- It said that every message enters the transcript. The last value of step 5 and the queried rows are bound in other ways.
- It gave the error for one trace and not the size of the list, and did not say that the 100 bits rest on a preprint.
- It left out that flag 2 is 0 for an odd leaf, and the digest's byte order. It implied that a statement has one proof, and that the unused flags matter.

## Not verified

- That the commitment is extractable, which a proof of knowledge needs. That is the usual result for Merkle trees and list decoding with a random oracle. The library's figure is for soundness.
- The theorems behind that figure, the figure itself, and that they cover this additive domain and the library's stratified queries.
- The library's field arithmetic, the ring switch's algebra, the layout of its claims, and the walk of a Merkle multiproof. The top level of each verifier was read.
- SHA-256's constants, and the count of gates. Tests compare both with other sources.
- The measured costs, and whether the library has had an audit.
- That the specification is enough for a second implementation. It leaves the library's transcript, the Merkle caps and the count of WHIR's rounds to the code.
