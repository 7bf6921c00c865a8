# later-release-leaves-providers-false: a true release at a later block corrects no provider's entries

- **State:** open
- **Test:** `crates/provider/tests/together/release.rs::a_true_release_at_a_later_block_corrects_a_providers_entries`
- **Found by:** a model that tested the cross-check

Providers and a node started from a release with the right ledger hash and one wrong entry. All then installed a true release at a later block. They went on confirming 999 KST for 777, and vouched for each other.
Every new node, whose ledger was right, found its entries disputed and replayed the whole history. A correction at the false release's own block works.

**Cause.** A start compares its own ledger with the release only by the ledger hash at the pinned block, which does not cover entries. Providers compare no digests.

**What is left to try.** A start has its ledger at the newest block, and the release's at an older one. It could replay the logged bundles on the release, and compare the two digests.
Giving way to every new release is simpler, but then no provider but an archive would keep entries of its own making, on which [N8](N8.md)'s fix rests. Neither has been built.
