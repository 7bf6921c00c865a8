# one-odd-digest-holds-node: one wrong digest holds a node on a true release, also after its sender has left

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/signatures.rs::one_provider_with_other_entries_makes_no_node_replay_the_history`
- **Found by:** a model that tested the cross-check

Providers now [sign a release before it ships](../signed-releases.md), and the tests above check that. The rest of this page describes the design before it.

Of three providers, one was honest, one was down, and one had a wrong entry. A new node on a true release was still in `conflict` 150 s after the odd provider had left.

This is [odd-digest-stops-new-node](odd-digest-stops-new-node.md), shown on real nodes, and that fix ends it: a dispute that lasts starts a replay.
The node keeps a departed provider's vote on purpose, since an honest one that has exposed a false release may go down too. So if no provider has the old blocks, the node waits until one more agrees with it.
