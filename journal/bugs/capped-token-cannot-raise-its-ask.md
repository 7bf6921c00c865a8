# capped-token-cannot-raise-its-ask: a token past its fees for a day can't raise its ask

- **State:** fixed
- **Test:** `tests/market/easing.rs::a_token_past_the_days_fees_may_only_back_off`
- **Found by:** a model that tested the clients on the real programs

A bot's token had reached `--daily-fees`. Doubling its ask got `not_allowed`, and the tokens sold at the old price.

**Cause.** Any call that named a price counted as a new order.

**Fix.** [One decision](../backing-off.md) says what of a change backs off, and the market tells the token's warrant. The token's bounds on prices still hold.
