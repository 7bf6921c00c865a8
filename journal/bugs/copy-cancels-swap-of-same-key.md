# copy-cancels-swap-of-same-key: a copy's cancellation races the swap that another copy made with the same key

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/keys.rs::a_running_copy_does_not_cancel_the_swap_that_another_has_made_with_the_same_key`
- **Found by:** a model that checked a record of clients' calls

One key for a market order went to two running copies. The maker refused the later swap, since the key's coin was spent, and that copy cancelled at once. Had the cancellation won, the order would have cost a fee and traded nothing.

**Cause.** Before cancelling, a taker asked providers only whether the maker's coins were spent.

**Fix.** It asks about the key's coin too, and leaves the swap to the next block if that is spent. If providers lied, the swap is cancelled as stalled two blocks later.
Waiting 3 s for a rival after every refusal would narrow the race further, but would slow each keyed order whose maker fails. So a copy can still cancel a swap that has yet to reach the providers.
