# true-release-clears-false-ledger: a replay that finds the release true frees a ledger that rests on another

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/corrections.rs::a_signed_release_at_any_block_corrects_providers_and_nodes`
- **Found by:** a model that tested the cross-check

Providers now [sign a release before it ships](../signed-releases.md), and the tests above check that. The rest of this page describes the design before it.

A node had started from a release with the right ledger hash and one wrong entry, and was then given a true release at a later block. Every provider disputed its entries, so it replayed the history and reproduced the new pin.
It then confirmed 999 KST for 777, and compared nothing at later starts.

**Cause.** The node had kept its own ledger, whose hash agreed with the new release's. It took a true release for a true ledger. `--verify-release` ended the comparison in the same way.

**Fix.** A true verdict counts only for a ledger that [matches the release](later-release-leaves-providers-false.md). Any other starts from the release anew.
