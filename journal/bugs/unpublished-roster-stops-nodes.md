# unpublished-roster-stops-nodes: providers that run on a roster which nobody published stop the nodes

- **State:** not a bug
- **Test:** None. Both cases were repeated with real processes, and the node stayed `unsynced`
- **Found by:** a model that tested the operator's tools

The providers got an edited network file, and a node kept the old one, which lists one provider. Neither case follows [the manual](../../docs/provider.md#changing-the-roster), which has the maintainer raise the number, sign the roster and publish it.

| The edit | The node | Why |
|---|---|---|
| A higher number, with a new provider in first place | Says `no_provider` | A statement names its signer's place, and that has changed. The roster in a network file has no signature, so no provider can pass it on |
| The same number, with a new provider in last place | Stays in `catching_up`, and dials again and again | The provider passes on a statement from a place that the node's roster lacks. Between equal numbers that is a lie, so the node drops the provider |

A node must not take a roster on a provider's word. The cure for both is to publish the roster under a higher number. Nothing in the node's log points to that. If `Hello` carried a hash of the roster's keys in place of its number, the second case would do no harm; that has not been tried.
