# corrected-pin-without-snapshot-keeps-false-ledger: a node that is given a correction's pin but not its snapshot goes on with the false ledger

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/corrections.rs::a_signed_release_at_any_block_corrects_providers_and_nodes`
- **Found by:** a model that tested the core

Providers now [sign a release before it ships](../signed-releases.md), and the tests above check that. The rest of this page describes the design before it.

Restarted with the corrected network file alone, a node confirmed 0 KST for 777 and blamed the corrected providers, for as long as one provider stayed on the false release.

The [comparison with the pinned release](false-release-outlives-its-fix.md) needs its file. A lite node that was past that block fetched the file only if no provider shared its ledger hash.

While the folder holds another release and lacks the pinned one, a start now passes over every snapshot that the node did not replay from the genesis. The node fetches the release at once, compares, and then takes its own snapshot again if that agrees.
Fetching only the footer would be quicker, but the ledger would have to be hidden meanwhile all the same, and a ledger below the release would need a second comparison later.

The cost is that a node which upgrades without the new snapshot is unsynced until it has fetched it.
