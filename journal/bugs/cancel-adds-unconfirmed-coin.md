# cancel-adds-unconfirmed-coin: a cancellation is signed although full nodes refuse it

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/cancelling.rs::a_cancellation_that_no_full_node_would_take_is_refused`
- **Found by:** a model that tested restored and copied wallets

A maker whose only base coin is unconfirmed change cancels a fill that mempools hold. The preview has no warning, and full nodes refuse the cancellation. The item then says so.

**Cause.** The last resort of `fund_cancellation` may add an unconfirmed input, which BIP125 forbids in a replacement.

**Fix.** It keeps that rule wherever mempools are likely to hold the rival, so the order is refused for lack of coin.
A first attempt was dropped because `nothing_is_built_on_a_swap_whose_cancellation_is_lost` failed. That test's set-up signed just such a cancellation, and now loses its cancellation to another copy's payment.
