# repeat-at-another-rate-hides-swaps: a market order's repeat at another fee rate listed only its first swap

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/keys.rs::a_repeat_at_another_fee_rate_or_limit_gives_every_swap`
- **Found by:** a model that tested restored and copied wallets

An order bought 300 KST in two swaps. Its repeat with another fee rate or limit said 200.

**Cause.** Later swaps are saved under keys of their own, which were compared with the whole request as bare keys are.

**Fix.** The order's key alone decides whether a request is a repeat.
