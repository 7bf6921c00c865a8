# callers-claim-providers-places: any caller can take a place that a provider keeps for other providers

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/shares.rs::a_caller_that_only_names_a_provider_gets_no_place_over_the_cap`
- **Found by:** a model that judged the arguments of others

A provider keeps [places for other providers](max-peers-omits-providers.md) beyond its `--max-peers`. A caller got one by naming a provider in its `Hello`, and proved nothing. Strangers could therefore hold them all, two for each public address.
With 14 providers that is 28 peers over the operator's cap, and the real providers must compete for them. The upload cap still holds, and a lite node has no such places. No answer is at stake, since each provider has its own full node.

**Fix.** A provider shows its roster key in the handshake when it dials another, and only a caller with such a key gets one of those places. TLS already took callers' keys, so the wire needed no new step, as we first thought it would.
