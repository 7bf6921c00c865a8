# quick-liars-call-coins-spent: Two quick liars stop a trade that the honest provider vouches for

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/liars.rs::quick_liars_stop_no_trade_that_an_honest_provider_vouches_for_in_time`
- **Found by:** a model that followed up leads, in a test of the crate

Two of three providers called a maker's coins spent at once. The honest one said after 1.5 s that they were not. The order got `no_match`, though one provider's yes should be enough.

**Cause.** Once most had said no, the others had 1 s in place of 3 s.

**Fix.** Noes no longer shorten the wait.

**Cost.** While a provider hangs, an order takes 3 s to pass over a row that really is taken, where it took 1 s. [A near tie](../tails-after-the-budget.md#an-offer-that-has-just-been-taken) now spares it that wait.
