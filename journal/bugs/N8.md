# N8: a release with the right ledger hash and wrong entries passes by default

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/signatures.rs::one_honest_provider_keeps_everyone_from_a_false_release_that_the_others_have_signed`, `tests/snapshot.rs::no_provider_signs_a_false_release_even_if_it_started_from_that`
- **Found by:** a model that read the code

Providers now [sign a release before it ships](../signed-releases.md), and the tests above check that. The rest of this page describes the design before it.

The ledger hash chains each block's changes, so providers' statements say nothing of a snapshot's entries ([ledger-hash](../ledger-hash.md)). A node that started from such a release confirmed its wrong balances.

Once for each release, a node now compares a digest of its entries with the providers' before it confirms anything. A provider that ran before the release has entries of its own making.
The digest is of a recent block, since a provider no longer has its own ledger at the release's.

It costs a pass over the ledger and a call to each provider at a release's first start, and the node waits until one answers. A provider makes at most one pass for each block. None of that has been measured at full size.

Providers that differ and are outnumbered are ignored, which leaves [outvoted-provider-misses-false-release](outvoted-provider-misses-false-release.md).
