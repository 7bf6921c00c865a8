# comma-in-title-hides-unit: the title `Payouts in mLTC, March` paid whole coins

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::no_part_of_a_heading_hides_the_unit_that_another_names`
- **Found by:** a model that tested the operators' tools

**Cause.** A title with a comma was taken for the columns' line, and the cells before the amounts' were never read. [Knowing the months](bracket-in-title-refuses-list.md) let more such titles pass.

**Fix.** Those cells are read as a title, so no word above the payees goes unread.
