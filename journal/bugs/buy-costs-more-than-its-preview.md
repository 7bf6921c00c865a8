# buy-costs-more-than-its-preview: a purchase paid nine times what its preview showed

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/orders.rs::an_order_that_is_held_to_its_preview_never_does_worse`, `crates/market/tests/market/trading/faults/orders.rs::an_order_trades_no_more_than_its_preview_showed`
- **Found by:** a model that tested the wallet

The order was held only to a limit, which must allow the preview's worst swap and so allowed that rate for the whole amount.

A cap on the total would not do: it would have bought 109 tokens for the price of 1,000. A dry run now gives its swaps as `agreed`. An order that
passes them back trades no more in all, and after each fill has done no worse than the preview did for as many tokens. If that leaves it nothing, it
is refused with `changed`.

The command passes them whenever a person has answered its question. With `--yes` nobody has read the preview, and the named limit holds. Holding that
too would let one lying maker stop every scripted order.

The case passes, with its trigger and without.
