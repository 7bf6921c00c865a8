# false-release-own-hash: one honest newcomer gets a false release confirmed against all other providers

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/signatures.rs::one_honest_provider_keeps_everyone_from_a_false_release_that_the_others_have_signed`, `tests/snapshot.rs::no_provider_signs_a_false_release_even_if_it_started_from_that`
- **Found by:** a model that reviewed the design

A faulty replay gives a release the ledger hash of its own wrong changes. If one provider of five had started from it, a new node agreed with that one, blamed the other four, and left them out of the vote on the release.
It confirmed 66,488,257,917,056 KST for a true 863,257,917,056. The tests missed it, because their forger always put the true ledger hash back.

**Fix.** Providers [sign a release before it ships](../signed-releases.md), and the vote is gone. The tests now forge both kinds.
