# provider-lists-itself-as-silent: a healthy provider calls itself silent, and its `kestrel_provider_current` is 0

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/signing.rs::a_provider_lists_itself_as_current_while_it_signs`
- **Found by:** a model that tested Kestrel

A provider is heard only once it has answered a nonce, and it sends itself none. Its own row now goes by whether it signs, and by how far the others are ahead.

Letting it hear itself would have been shorter. But it revalidates its ledger only when every current provider contradicts it, and it would always have been the exception.
