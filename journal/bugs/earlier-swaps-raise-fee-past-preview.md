# earlier-swaps-raise-fee-past-preview: a swap costs more than the most that its preview named

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/orders.rs::the_most_that_a_swap_can_cost_covers_the_takers_earlier_swaps_with_that_maker`
- **Found by:** a model that tested the clients

A taker with several coins bought four times from one quote at rate 2, and then in the same block at rate 20. The preview said at most 21,740 units, and the swap needed 29,740. The command was refused each time with the same preview, and an order with no `max_fee` paid the higher fee.

**Cause.** A swap pays what its unconfirmed ancestors lack for its rate, as far as they are the wallet's own transactions. The maker's input descended from the four earlier swaps, but the preview's stand-in for that input has no ancestors. A further coin of the taker's, which a higher fee may need, could bring ancestors in the same way.

**Fix.** The most now has room for what each of the wallet's unconfirmed transactions lacks for the rate, unless the swap's inputs are known exactly. A preview calls no maker and so can't know which of them the swap will rest on. No transaction changes. In the case above, the real command now trades.
