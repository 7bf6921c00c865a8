# refused-swap-spoils-limit-preview: after a lost race, a limit sale is previewed and then refused

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/refusals.rs::a_sale_lists_the_lots_of_its_preview_on_the_coin_of_a_swap_that_has_lost_a_race`
- **Found by:** a model that checked a record of clients' calls

The preview shows four lots, and the order gets "its coin is in a transaction that waits for a block". Nothing is signed. 0.5.0 takes the order.

**Cause,** from the code. The first lot spends the refused swap's coin on purpose. That swap is then its rival, so the lot's change is not free, and the second lot is refused. The preview takes that change for free.

**Fix.** A refused or unsigned swap already held back no change of a later swap that had taken its coin. The same now goes for an offer's opening. Trades may spend that change, since they fail whole with it, and payments may not.
