# title-outranks-amounts-in-kst: `Amounts in KST, October` was paid in coin under a title that named Litecoin

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::no_part_of_a_heading_hides_the_unit_that_another_names`
- **Found by:** a model that tried to break a fix

**Cause.** [An earlier fix](address-heading-overrules-title.md) dropped whatever the first cell of the columns' line stated. It also parted `m·LTC` into two harmless words.

**Fix.** That cell must agree with the titles, and outranks none. Marks that join words part none.
