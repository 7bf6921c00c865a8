# N20: the evidence of a false proof can be too large to spread

- **State:** fixed
- **Test:** `crates/protocol/tests/wire.rs::the_longest_evidence_of_a_false_proof_fits_a_message`
- **Found by:** a model that reviewed the run proofs

Evidence may have 4.77 MB, and a message held 4.2. A forger could pad its statement and coinbase so that no node could pass the evidence on.

A message now holds 4.8 MB, and the special case for evidence that is too long is gone. The buffers that are sized by the longest message grow by a seventh.
