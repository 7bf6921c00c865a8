# provider-keeps-proven-ledger: a provider in a lite node's folder signs a ledger that rests on run proofs

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/corrections.rs::a_provider_in_a_lite_nodes_folder_replays_the_blocks_that_came_by_proof`
- **Found by:** a model that tested the core

A trader's node had caught up by run proofs, and its owner ran a provider in the same folder. That provider signed the ledger, whatever its flags, and could not build a release. Given a false proof, it would have backed it.

Only a lite node's review went back below proofs. A node with a provider's key now drops them when it opens its ledger, before it can sign anything. That costs one replay from the release.
