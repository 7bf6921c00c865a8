# receive-token-lookups-hold-payments: look-ups keep the owner's payments from being sent

- **State:** fixed
- **Test:** `crates/node/src/wallet/shops.rs::abandoned_look_ups_take_only_a_few_of_a_providers_calls`
- **Found by:** a tester of 0.7.0

While a shop looped on `/v1/wallet/unmined`, the owner's payment reached no full node for 60 s.

**Cause.** Each look-up queued a call to every provider, which a hang-up did not withdraw, and submissions timed out behind them.

**Fixed.** Look-ups have 4 of a provider's 16 open calls, and each keeps its place until it is answered. The payment now arrives in 0.2 s.
