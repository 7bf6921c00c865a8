# overruled-majority: a node confirms an invalid block while most of the roster dissents from it

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/dissent.rs::providers_that_were_overruled_one_by_one_still_make_a_majority`
- **Found by:** a model that tested the core

Two of three providers had each had a stalled full node once, and had been overruled. Both later dissented from an invalid block that led by 1. After 45 s the node confirmed it.

An overruled provider's dissent counted towards a majority only at a lead of 3. Below that it was skipped, so its signer turned `late` and lost its vote.

Half of the voters now cut a branch at any lead, whatever their records, and a dissenter never loses its vote by lateness. [Time takes no vote](../votes.md) has the fix for the whole kind, and its cost. The case script passes, with and without its trigger.
