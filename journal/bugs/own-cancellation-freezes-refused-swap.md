# own-cancellation-freezes-refused-swap: under a fee floor, a node's own refused cancellation of a refused swap froze the wallet

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/refused_swaps.rs::a_refused_swap_holds_nothing_back_though_its_cancellation_is_refused_too`
- **Found by:** a model that tested the wallet

A refused transaction held its inputs if all were the wallet's own. A refused cancellation now holds no more than its swap does, also after a restart. Once the swap is dead,
the item ends and the cancellation is no longer sent.

The case passes, with and without its trigger.
