# wake-bars-honest-majority: a wake barred dissenters whose chain was alive

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/rivals.rs::a_wake_bars_no_dissenter_whose_headers_are_still_to_come`
- **Found by:** a model that tested the core, on real processes

Laptops slept while an invalid branch gained 110 blocks and the valid one 60. Four of 90 barred the honest providers when they woke.

**Cause.** If the backer's headers came first, all those blocks were counted against the dissenters' tips from before the sleep.

**Fix.** Nothing is counted until the tip round has ended.
