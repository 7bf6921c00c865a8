# live-rest-cannot-be-taken: A limit order's live rest is listed for more than any taker can get

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/resting.rs::a_live_rest_is_listed_for_what_one_swap_can_bring_beside_the_coin_of_its_line`
- **Found by:** a model that tested the market

A live rest was listed for 1,190 KST in 12 outputs. Whoever wanted all of it waited 12 s, and got nothing.

**Cause.** Each swap must also spend the coin of the order's line, which made 13 inputs where 12 are allowed. The listing did not count that coin.

**Fix.** The listing and the share choose their outputs with one function, which begins with those that the swap must spend: the line's coin, and the outputs that shut out failed fills.
