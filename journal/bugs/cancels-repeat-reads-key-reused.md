# cancels-repeat-reads-key-reused: repeating a limit order's cancellation, as the command advises, gets `key_reused`

- **State:** fixed
- **Test:** `tests/market/kinds.rs::so_may_that_of_a_ladder_a_change_or_a_limit_orders_cancellation`
- **Found by:** a model that checked a record of clients' calls

`cancel` sends its preview's fee rate, and the repeat that it advises sends none. That repeat exited 1, though the order was cancelled. A ladder and a quote's change did the same at another `least_fee_rate`. Release 0.5.0 has it too.

**Cause.** Those previews' keys name no coin, so the wallet compared the whole request, fees included.

**Fix.** `Wallet::request_under` leaves the fees out for a preview's key. A key that an earlier release saved has only a hash of the whole request, and still matches that.
