# lock-cuts-swap-short: a taker pays for a cancellation because the maker's owner locks its wallet

- **State:** fixed
- **Test:** `tests/market/trading.rs::a_wallet_that_is_locked_during_a_swap_first_completes_it`
- **Found by:** a model that read the project's journal and docs

This was part of [K14](K14.md). A lock took the keys at once, also between a share and its taker's signed swap.

A lock now closes the wallet as a timed lock does. The maker gives no further share, and the keys go once the open ones are completed or have lapsed. The reply waits for that, so nothing is signed after it.

The cost is that takers can put a lock off by up to 15 s. A wallet with no share out locks at once.
