# disputed-node-waits-for-dead-release: a dispute over a release's entries has no end once its block is off the chain

- **State:** open
- **Test:** `crates/provider/tests/together/release/digests.rs::a_dispute_over_entries_ends_although_the_release_has_left_the_chain`
- **Found by:** a model that tested the operator's tools

A new node on a true release heard one honest provider and one with a wrong entry, and was in `conflict`. The odd provider left, and the chain reorganised below the release.
The node undid the release and reached the tip, but was still in `conflict` 140 s later. No answer was wrong. By the code, a restart or one more provider's answer ends it.

The node [keeps a departed provider's vote](one-odd-digest-holds-node.md), so only a replay can end a tie. That replay rebuilds the release, which it can't do once the release's block is off the chain.

Dropping the vote would end the stall, but would confirm false entries when it is the honest provider that has left. The replay should instead stop at a recent block of the node's own chain, and compare digests there. That has not been tried.
