# two-digit-year-empties-tax-export: a year of two digits gives an empty tax export

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/exporting.rs::the_tax_rows_sum_to_the_balance_and_each_belongs_to_the_day_of_its_block`
- **Found by:** a model that tested 0.7.0

`--from 01-01-26 --to 31-12-26` printed only the heading.

**Cause.** Those were read as days of the years 1 and 31.

**Fix.** A year must have four digits.
