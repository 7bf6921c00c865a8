# copy-calls-half-filled-order-cancelled: a restored wallet called a market order cancelled although one swap was mined

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/keys.rs::a_copy_gives_the_mined_swap_of_an_order_whose_later_swap_was_cancelled`
- **Found by:** a model that tested restored and copied wallets

An order's first swap bought 200 KST, and its second was cancelled. A copy answered the key with `key_used_elsewhere`, and said nothing of the 200.

**Cause.** Any cancellation among the key's transactions became the whole reply.

**Fix.** A cancellation is the reply only if no swap is mined.
