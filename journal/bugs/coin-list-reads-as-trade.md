# coin-list-reads-as-trade: after a failed sale, a list of coin payments moves the wallet's KST and reads as a trade

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/preview_keys.rs::an_order_that_gives_no_tokens_leaves_the_token_output_of_a_failed_order_alone`
- **Found by:** a model that checked a load's record against the promises

A list that paid only base coin also spent 9,990 KST, and other nodes listed it as a trade.

**Cause.** It had the cause of [purchase-puts-tokens-on-coin-change](purchase-puts-tokens-on-coin-change.md).

**Fix.** An order that gives no tokens spends no token output.
