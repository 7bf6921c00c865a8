# change-forgets-the-least-part: a change to a small amount lowered a quote's least part for good

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/changes.rs::a_change_keeps_the_least_part_and_is_always_announced`
- **Found by:** a model that tested the wallet

The least part was saved after it had been cut to the new amount. The maker's own figure is now kept, and only what is listed is cut. The case passes,
with its trigger and without.
