# makers-dropped-parent-moves-order: a spike moves a limit order to a dearer row if its maker's coin was unmined

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/refusals.rs::an_order_takes_no_dearer_row_if_a_spike_has_dropped_its_makers_parent`
- **Found by:** a model that tried to break a fix

An order took a new quote whose split was unmined, and a fee spike dropped both. The order paid 1,900,000, and the quote at 1,000,000 stayed open.

**Cause.** The fix for [spike-moves-order-to-dearer-row](spike-moves-order-to-dearer-row.md) needed a refusal for the fee. The taker hears no verdict on the maker's transaction, and its own swap lacks an input.

**Fix.** The order also waits if providers miss an input of a swap that rests on its maker's unmined transactions.

**Cost.** The taker can't tell that from a parent that was replaced. It then waits too, until the swap is conflicted or the node has cancelled it, mostly for one to three blocks.
