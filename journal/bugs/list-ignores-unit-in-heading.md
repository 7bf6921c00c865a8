# list-ignores-unit-in-heading: a list in thousandths of a coin is paid in whole coins

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::a_heading_that_names_another_unit_is_refused`
- **Found by:** a model that read public reports

**Cause.** Headings were dropped unread.

**Fix.** A heading that names a part of a coin or another currency is refused. So is an address of one asset under a column that names only the other. Refusing every unknown word would have refused headings in other languages.

A model that tried to break this fix found [heading-units-still-paid-as-coin](heading-units-still-paid-as-coin.md).
