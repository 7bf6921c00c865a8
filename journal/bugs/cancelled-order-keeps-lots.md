# cancelled-order-keeps-lots: a cancelled limit order put its lots back on offer

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/cancelling.rs::no_lot_of_a_cancelled_order_stays_on_offer_if_a_refused_opening_is_mined_after_all`
- **Found by:** a model that tried to lose money with limit orders

While providers refused the first lot's opening, the order's cancellation replaced that opening, and the later lots only counted as stopped with it. A block then held the openings after all.
The wallet listed 700 KST again, with no end, and the order went back to `negotiating`.

That is right for an offer that another item's cancellation stops, since its owner still wants it. Each stopped lot of a cancelled order now gets a cancellation of its own, which is sent only if its opening is mined.
The same serves a seller with no coin to replace an opening, whose order could not be cancelled at all.
