# address-heading-overrules-title: `KST payouts` was paid in coin under the heading `Address (Litecoin)`

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::no_part_of_a_heading_hides_the_unit_that_another_names`
- **Found by:** a model that tried to break a fix

**Cause.** [Reading the addresses' heading as a title](comma-in-title-hides-unit.md) let its brackets state the unit. Apart from that, a long dash, guillemets or full-width brackets joined a unit to its neighbours, and so hid it.

**Fix.** That heading only mentions an asset, and those marks part words.
