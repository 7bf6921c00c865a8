# chained-order-is-refused-as-taken: a provider takes a wallet's own chain for another copy's

- **State:** fixed
- **Test:** `crates/provider/tests/rpc.rs::a_coin_whose_transaction_arrives_between_two_questions_is_not_taken_for_spent`
- **Found by:** a model that ran the old bugs' scripts before the release. No release had it

A wallet placed a limit order of eight lots, whose openings form a chain. The provider refused one of them because "another unmined transaction" spent its coin, although all eight reached the mempool.
For a few seconds the wallet could spend nothing, so it refused the next order with `insufficient_tokens`. That happened in 5 of 8 runs on a loaded machine, and in 0 of 8 on 0.6.0.

**Cause.** The provider relays several submissions at once, and asks its full node three questions about each coin. A coin whose transaction arrived after the first of them looked spent.
The check asks once more before it refuses, but by then a third submission had brought the wallet's own spender.

**Fix.** A coin counts as spent only if the full node lacks it after it was seen to exist. That costs one more call, and only when some coin looks spent.
