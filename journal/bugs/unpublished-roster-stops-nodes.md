# unpublished-roster-stops-nodes: providers that run on a roster which nobody published stop the nodes

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/main.rs::a_provider_that_passes_on_the_word_of_an_unpublished_one_is_kept`
- **Found by:** a model that tested the operator's tools

The providers got an edited network file, and a node kept the old one, which lists one provider. Neither case follows [the manual](../../docs/operate/provider.md#changing-the-roster), which has the maintainer raise the number, sign the roster and publish it.

| The edit | The node | Why |
|---|---|---|
| A higher number, with a new provider in first place | Says `no_provider` | A statement names its signer's place, and that has changed. The roster in a network file has no signature, so no provider can pass it on |
| The same number, with a new provider in last place | Stayed in `catching_up`, and dialled again and again | The provider passes on a statement from a place that the node's roster lacks. Between equal numbers that counted as a lie, so the node dropped the provider |

**Fix.** A node skips a statement from a place that its roster lacks, so the second case does no harm.

In the first case the refusal is right, since a node must not take a roster on a provider's word. It ends when the maintainer publishes the roster.
