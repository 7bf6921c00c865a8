# odd-digest-stops-new-node: one provider with other entries stops a new node that hears only one more

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/signatures.rs::one_provider_with_other_entries_makes_no_node_replay_the_history`
- **Found by:** a model that reviewed the fix of N8

Providers now [sign a release before it ships](../signed-releases.md), and the tests above check that. The rest of this page describes the design before it.

The fix of [N8](N8.md) replayed the history only if half of the roster disputed a release's entries. With fewer, but as many as agreed, the node stayed in `ledger_mismatch` until a further provider answered.

Any dispute that lasts for four rounds of asking now starts the replay, which ends it either way. The first three leave honest providers time to work out their digests.

The cost is that liars who are as many as the honest providers in reach make a node [replay the history](tied-digests-force-a-replay.md).
The replay needs a provider that has the old blocks.

A neighbouring test failed by chance. It checked the balances of the provider that it had forged, and the forged owner depends on the clock. It now waits for that provider's tip, and checks the node as before.
