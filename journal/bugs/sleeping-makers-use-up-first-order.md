# sleeping-makers-use-up-first-order: an order that meets three sleeping makers first trades nothing

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/silence.rs::a_first_order_gets_past_three_sleeping_makers`
- **Found by:** a model that tested the market

This is the rest of [sleeping-makers-fail-purchase](sleeping-makers-fail-purchase.md). An order trades nothing if three silent makers have the best rows. It is refused with `busy` after 15 to 20 s, has signed nothing, and hides those three, so each further order gets past three more.
A maker costs the full 6 s for as long as any one of its hosts stays silent. On real nodes that hosted each other, that was still so 35 s after they had gone to sleep.

Three ways to make the first order trade were weighed and not built. Each can cost a trader money, which the refusal does not.

- Without the time bound, 24 silent makers would hold a caller for minutes, and the order would then trade at a price that its trader chose long before.
- Turning to standing offers once the time is up would let three silent quotes steer every buyer past better live ones.
- An order whose maker is silent could call the next several at once, and hide those that are silent too. But an outage of 6 s on the taker's own line would then hide all of the best makers, where it now hides one,
  and the next order would pay more without a warning. The calls would also queue ahead of signed swaps at a host that those makers share.

**Fix.** The third way, but with no memory: a maker that does not answer a ping is passed over by that order alone, which says so. See [the design](../tradable-book.md#sleeping-makers).
