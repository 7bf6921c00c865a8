# later-release-leaves-providers-false: a true release at a later block corrects no provider's entries

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/corrections.rs::a_signed_release_at_any_block_corrects_providers_and_nodes`
- **Found by:** a model that tested the cross-check

Providers now [sign a release before it ships](../signed-releases.md), and the tests above check that. The rest of this page describes the design before it.

Providers and a node started from a release with the right ledger hash and one wrong entry. All then installed a true release at a later block. They went on confirming 999 KST for 777, and vouched for each other.
Every new node, whose ledger was right, found its entries disputed and replayed the whole history. A correction at the false release's own block works.

**Cause.** A start compared its own ledger with the release only by the ledger hash at the pinned block, which does not cover entries.

**Fix.** A start now replays the logged blocks on the new release, and compares the entries with its own. That needs nobody's word.
If they differ, a lite node starts from the release. A provider can't tell which release is false, and its entries may be all that warns others, so it replays the history first.
This replaced the note `.disputed`, and the discarding of a ledger after a dispute.

Giving way to every new release lost: providers with true entries would take a false release's, and vouch for them.

**The cost.** The first start with a release replays the blocks up to the node's next snapshot, and makes two passes over the ledger. That has not been measured at full size.
A node whose log lacks one of those blocks, as after a catch-up by run proofs, starts from the release although its own snapshot has more work.
While providers replay the history, new nodes find their entries disputed. A provider that finds the pinned release false replays again at each start, until the pin is corrected.
