# purchase-puts-tokens-on-coin-change: after a failed sale, a purchase moves the wallet's KST onto its base-coin change

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/preview_keys.rs::an_order_that_gives_no_tokens_leaves_the_token_output_of_a_failed_order_alone`
- **Found by:** a model that checked a load's record against the promises

A purchase also spent the wallet's 9,990 KST, which landed on its change in the BIP86 account. That coin could then not be spent.

**Cause.** A new key names the coin of a failed order. The choice of token inputs added that output even when no tokens were to be given, and a purchase has no token change.

**Fix.** The one function that chooses token inputs chooses none for an order that gives no tokens. A key can name only an input of its order, so it names base coin.
