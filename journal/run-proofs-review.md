# A review of run proofs

A model that did not write the code read `crates/proof` at `97a777f` against [its specification](../docs/run-proofs.md). It ran nothing: no build, no test and
no forged proof. This was a short reading, and it is not an audit. No cryptographer has seen the construction.

**It found no way to prove a false statement.** It left seven points open, which the crate's author then closed.

## Its points

| Point | What was done |
|---|---|
| No test guarded the check that joins a sumcheck's rounds | `a_round_that_contradicts_the_sum_or_the_round_before_is_refused` |
| Only the vector guarded what enters the transcript | The verifier draws all challenges in one function. Tests change each field of the statement and each value of each message, and require that exactly the later challenges change. `wire_value` now enters too |
| `Statement::push` took quadratic time | It keeps a running total, and a statement has at most 30 blocks |
| Every proven lie was in one block, and nearly all were at its lowest level | New lies cut a high node, repeat and drop a whole subtree, hide and change an odd last leaf, and sit in a second block. Other tests have children that differ in each one bit, and a hidden leaf with each first byte |
| `Statement::push` took txids on trust | It takes transactions, which only hashing makes |
| Any crate could turn on threads in the library, and so change the prover's bytes | That build no longer compiles |
| No test proved over 512 rows | One proves 8,192, the least size at which the prover takes all its paths. `kestrel lab bench run` proves and checks the largest |

Since that reading, step 2 has become a sumcheck of our own, and the verifier multiplies by tables (`run-proofs.md`). The findings below on `OneGate` and the gates' weights are about the code before that.

## Seen to fail

A scratch build had a switch for each of these, which removed it. Wires and the transcript were changed for prover and verifier alike. With no switch the tests passed, and with each the named test failed.
In the first three groups it failed because the verifier *accepted* the false proof, except where the row says otherwise.

| Removed | The test that failed |
|---|---|
| The root's wire | `another_tree_cannot_stand_for_the_root`, `a_later_block_can_neither_…` |
| A node's wire, left or right | `a_node_cannot_be_cut_from_its_parent`, `a_high_node_of_a_later_block_…` |
| A named leaf's wire, left or right | `a_named_transaction_cannot_be_changed`, and for the left `a_named_last_leaf_…` |
| Flag 0 | `a_row_cannot_drop_its_constant` |
| Flag 1, 2 or 15 | `a_leaf_cannot_be_hidden_by_false_inputs` |
| Flag 3 or 4 | `a_marked_leaf_cannot_be_hidden_on_either_side`, and for 3 `a_marked_last_leaf_…` |
| Flag 5 | `a_repeated_tail_…`, `a_last_leaf_cannot_be_dropped_…`, and both `a_whole_subtree_…` |
| The flags' whole wire | `an_unused_flag_cannot_be_set` |
| | |
| The sum of step 2 | `a_false_gate_is_refused` |
| The sum of step 3 | `a_false_gate_is_refused_when_the_rounds_over_the_rows_deny_it` |
| The sum of step 4; the last claim of step 3, 4 or 5; the opening | `a_sumcheck_over_other_tables_…` |
| The sum of step 5 | `a_marked_leaf_cannot_be_hidden_on_either_side` |
| | |
| The version, or the ban on trailing bytes | `a_changed_proof_is_refused` |
| The limit on length | The same, by another error |
| The count of rounds | `a_sumcheck_with_a_round_more_or_fewer_…`, by another error |
| | |
| The agreement of later rounds | `a_round_that_contradicts_…` |
| The commitment, the rounds, the operands or either value, from the transcript | `every_message_is_bound_…` |
| The mark, a root, a count, a position or a txid, from the digest | `a_true_statement_is_proven_and_every_challenge_…` |
| One bit of the test for equal children, or for the mark | `children_that_differ_in_any_one_bit_…`, `a_hidden_leaf_counts_as_marked_…` |
| `catch_unwind` | `a_panic_in_the_check_refuses_the_proof`. No known proof makes the library panic, so the test breaks the statement |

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
