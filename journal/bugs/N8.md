# N8: a release with the right ledger hash and wrong entries passes by default

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/digests.rs::a_node_confirms_no_balance_from_a_release_with_the_right_hash_and_wrong_entries`, `crates/provider/tests/together/release/digests.rs::one_provider_with_other_entries_holds_back_no_node_that_the_others_vouch_for`
- **Found by:** a model that read the code

The ledger hash chains each block's changes, so providers' statements say nothing of a snapshot's entries ([ledger-hash](../ledger-hash.md)). A node that started from such a release confirmed its wrong balances.

Once for each release, a node now [compares a digest of its entries](../../docs/storage.md#comparing-entries) with the providers' before it confirms anything. A provider that ran before the release has entries of its own making.
The digest is of a recent block, since a provider no longer has its own ledger at the release's.

It costs a pass over the ledger and a call to each provider at a release's first start, and the node waits until one answers. A provider makes at most one pass for each block. None of that has been measured at full size.

Providers that differ and are outnumbered are ignored, which leaves [outvoted-provider-misses-false-release](outvoted-provider-misses-false-release.md).
