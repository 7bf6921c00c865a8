# limit-bids-stall-the-maker: With many limit bids, one look at the history takes a maker off the market

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/work.rs::limit_orders_on_one_coin_cost_their_number_plus_their_fills`
- **Found by:** a model that ran stress tests

A maker had 64 limit bids on one coin, and 840 fills. One read of its history held the wallet for 10 s, so takers got `no_match` and then hid the maker.

**Cause.** Each use of an order's line walked it from its root, and every fill lengthened the line of all 64 orders. Each quote's `paused` also shared the stock out among all quotes. One read cost 64 × 64 × the fills.

**Fix.** One sweep finds the ends of all lines, and is kept until a fact changes. A reply shares the stock out once for all its items. See [the design entry](../wallet-work.md).
