# withdrawal-reply-omits-last-swap: a withdrawal waited for a swap, and then called those tokens unsold

- **State:** fixed
- **Test:** `crates/market/tests/market/trading.rs::a_withdrawal_is_over_once_the_swap_under_way_is_or_its_firm_has_lapsed`
- **Found by:** a model that checked a record of clients' calls

A taker was buying 300 of a quote's 400 KST. The reply read `cancelled` with all 400, so a client might offer the 300 again.

**Cause.** Only running quotes shrank with their fills, and the reply was read before the wait.

**Fix.** A fill shrinks a withdrawn quote's item too, and withdrawals and cancellations read their items after the wait. The test covers the item. The replies were checked with the finder's script, on real processes.
