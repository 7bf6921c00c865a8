# cancel-without-key-coin-pays-in-a-copy: a restored wallet paid an order whose cancellation had left out the key's coin

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/preview_keys.rs::a_cancellation_that_leaves_out_the_keys_coin_still_ends_the_key`
- **Found by:** a model that tested restored and copied wallets

A fork removed the deposit that a token payment's key named. The cancellation took back only the tokens, and the deposit was mined again.

**Cause.** The key's coin was unspent, and the cancellation had no tag.

**Fix.** Such a cancellation has the tag on another input, where every copy looks for it.

**What is left.** It needs an input with no time lock for that, and does not stop a version that another copy has already signed with other tokens. Both are part of [a stated limit](failed-orders-key-outlives-it.md).
