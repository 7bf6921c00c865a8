# added-proof-revives-withdrawn-quote: any peer can put a withdrawn quote back in every book

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/listings.rs::an_added_proof_does_not_bring_back_a_sheet_whose_tokens_are_spent`
- **Found by:** a model that tested bad peers

A peer added a Merkle proof to an old sheet whose tokens were spent, and every book listed it.

**Cause.** The signature does not cover the proof, and any proven output counted as base coin. Any sheet replaced a dormant one.

**Fix.** A proof counts only for an output that its transaction's payload does not name. A dormant sheet keeps out those with lower serials. Signing the proof would have made nodes of 0.5.0 drop their peers as forgers.
