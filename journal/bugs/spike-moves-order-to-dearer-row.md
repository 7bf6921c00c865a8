# spike-moves-order-to-dearer-row: one block of high fees makes a limit order pay 90% more

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/refusals.rs::an_order_whose_swaps_a_fee_spike_has_dropped_takes_no_dearer_row`
- **Found by:** a model that tried to break a fix

A spike dropped an order's purchase at 1,000,000. The order signed for the next offer, at 1,900,000 and the same fee rate. That swap was mined after the spike, within the limit, and the cheap offer stayed open. Release 0.5.0 does the same.
A bid that the order had listed before the spike also stays over the reopened offer.

**Cause.** The order counted a swap that was refused for its fee as unplaced, as if it had lost a race.

**Fix.** While full nodes have no room for a swap or its ancestor, that swap's row is the order's limit, and the order's quote is paused (`an_orders_bid_is_paused_while_a_fee_spike_has_reopened_the_offer_under_it`).
The order goes on as before once a rival has the row. So a stranger who buys the offer in the spike can still sell to the bid afterwards, as after any lost race.

**Cost.** An order may now wait out a spike in which it could have traded at a worse price. Its node learns of the drop only when it sends the swap again at the next block, so its quote is listed until then.
