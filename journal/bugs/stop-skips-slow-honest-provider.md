# stop-skips-slow-honest-provider: a stop leaves before a slow honest provider has the payment

- **State:** fixed
- **Test:** `crates/messages/src/submitter.rs::a_slow_provider_is_awaited_after_most_have_accepted`
- **Found by:** a model that checked its record of clients' requests

Two of three providers accepted a payment and dropped it, while the honest one's line was down for a second. The stop ended at once, and the payment reached no full node.

**Cause.** A stop waited only for the verdict, which most providers can give.

**Fix.** It also waits for each current provider's answer.

**Cost.** With an unmined transaction and a provider that has just hung, a stop takes its whole 10 s.
