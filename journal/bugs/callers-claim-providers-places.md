# callers-claim-providers-places: any caller can take a place that a provider keeps for other providers

- **State:** open
- **Test:** `crates/protocol/tests/rules/shares.rs::a_caller_that_only_names_a_provider_gets_no_place_over_the_cap`
- **Found by:** a model that judged the arguments of others

A provider keeps [places for other providers](max-peers-omits-providers.md) beyond its `--max-peers`. A caller gets one by naming a provider in its `Hello`, and proves nothing. Strangers can therefore hold them all, two for each public address.
With 14 providers that is 28 peers over the operator's cap, and the real providers must compete for them. The upload cap still holds, and a lite node has no such places. No answer is at stake, since each provider has its own full node.

**What is left to try.** The caller would have to sign a challenge with its roster key before it is seated. That is a new step on the wire, and was not built.
