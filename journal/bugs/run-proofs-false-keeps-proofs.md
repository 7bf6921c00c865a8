# run-proofs-false-keeps-proofs: `--run-proofs false` leaves an existing ledger resting on proofs

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/disputes.rs::a_node_that_restarts_with_proofs_off_goes_back_below_those_that_it_took`
- **Found by:** a model that tested the core

A node that had caught up by proofs, and was restarted with `--run-proofs false` or `--archive`, confirmed balances at once on the same ledger. The setting only stopped new proofs.

The setting now means what a false proof does: the ledger may rest on none. The node goes back below its first proof, and fetches those blocks again while it is unsynced. The case script passes, with and without its trigger.
