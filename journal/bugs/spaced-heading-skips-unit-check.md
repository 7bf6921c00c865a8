# spaced-heading-skips-unit-check: a heading such as `Wallet    Base units` was paid in whole coins

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::a_heading_whose_columns_only_spaces_part_is_checked_for_its_unit`
- **Found by:** a model that tested the operators' tools

**Cause.** A line with only spaces named columns only if it began with one of five words. Any other was a title, which is only searched for known units.

**Fix.** Above payees whose cells only spaces part, the last line also names columns if it has a wide gap, or begins with a word such as `wallet`. Any blank, or a `|`, counts as a space there. A title that begins with `unit` or `currency` must name one of the two assets. Titles are also searched for `base units`, `sat`, `percent` and more currencies' signs.

A title is still free text, so a unit that no list has passes there. So does one after an unknown word and a single space, since that line reads just as a title does.
