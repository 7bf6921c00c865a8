# taker-signs-on-a-parent-that-providers-lack: an honest maker calls a swap unsound, and its honest taker pays for a cancellation

- **State:** fixed
- **Test:** `crates/market/tests/market/trading.rs::a_taker_signs_no_swap_whose_own_parent_providers_lack`
- **Found by:** a model that tested the wallet

A maker asks the providers whether the taker's coins exist, and refuses the swap if they don't. The taker never asked about its own. So it signed with the change of a transaction that was
still on its way to the providers, or had left their mempools after a fork.

A taker now asks about its own unconfirmed coins beside the maker's. If providers deny them, it sends its transactions again and waits for up to 4 s. It then ends the order with nothing signed.

The cost is one more query for a swap that spends unconfirmed coins. The tester saw the refusal once, after forks, and its run was not repeated, so this cause is inferred.
