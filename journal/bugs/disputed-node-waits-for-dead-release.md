# disputed-node-waits-for-dead-release: a dispute over a release's entries has no end once its block is off the chain

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/signatures.rs::one_provider_with_other_entries_makes_no_node_replay_the_history`
- **Found by:** a model that tested the operator's tools

Providers now [sign a release before it ships](../signed-releases.md), and the tests above check that. The rest of this page describes the design before it.

A new node on a true release heard one honest provider and one with a wrong entry, and was in `conflict`. The odd provider left, and the chain reorganised below the release.
The node undid the release and reached the tip, but was still in `conflict` 140 s later. No answer was wrong.

**Cause.** The node [keeps a departed provider's vote](one-odd-digest-holds-node.md), so only a replay can end a tie. That replay rebuilt the release, which it can't do once the release's block is off the chain.

**Fix.** The replay then goes on to a recent block of the node's own chain, and compares digests there. If they differ, the node stops as it does for any false release, and its verdict holds the replay's digest in place of a pin.

Dropping the vote lost, since it would confirm false entries when it is the honest provider that has left.
