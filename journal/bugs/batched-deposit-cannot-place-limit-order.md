# batched-deposit-cannot-place-limit-order: a trader funded by a large batch can't place a limit purchase

- **State:** no fix possible
- **Test:** `crates/market/tests/market/trading/limit_orders/resting.rs::a_live_rest_costs_one_previewed_fee_if_its_coin_came_in_a_large_batch_and_the_next_is_free`
- **Found by:** a model that tested the market

A wallet whose only coin came in a transaction with 250 outputs got "no quote can be posted", even when nothing would rest.

**Cause.** A listing needs an output with a short proof. A limit order's quote had no fee budget for the payment that makes one.

**Fix.** The quote's budget is the fee of that payment, if the wallet needs one. The preview shows it, and `max_fee` bounds it.

**What remains.** Such a wallet's first live rest or bid costs one fee, and is listed a block later, where the promise is that it costs nothing. The fix left to try is to list a sheet by its stake's outpoint, and have carriers fetch the long proof once. That changes the wire, and any holder of one large transaction could then make each node fetch 100 KB.
A hash's midstate would cut only the bytes before the output, and a sheet with no stake would cost a flooder nothing.

**The argument that this is a limit.** Every node holds every listing, so a listing must be scarce and short. For a wallet with no tokens, only the proof of a transaction shows that it has paid for anything, and a txid is the hash of the whole transaction.
So either every node fetches up to 100 KB for such a bid, or the wallet makes a short transaction. The order is placed, the one fee is in its preview and within `max_fee`, and it is paid once for the wallet. The promise that a live rest costs nothing should name this exception.

**A second reader upholds it.** Providers could vouch for the output in place of a proof, but one liar could then fill every book for nothing, and a majority would let liars keep a bid out.
The test shows that the order pays exactly the fee in its preview, and that the next one is free. The manual names the exception.
