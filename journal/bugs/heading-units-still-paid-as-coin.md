# heading-units-still-paid-as-coin: a list under the heading `AmountSats` was paid in whole coins

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::a_heading_that_names_another_unit_is_refused`, `stray_quotation_marks_change_no_amount`
- **Found by:** a model that tried to break a fix

`amountUSD`, `Amount CAD` and `(milliLTC)` were paid as coins too. A later line of the heading reset its unit, and `ADDRESS;"",25` read as 0.25.

**Cause.** The first fix listed the other units, and no such list is complete. The CSV library also takes quotation marks in the middle of a cell.

**Fix.** The amounts' column may have only words that are known to name no other unit. Titles are free text, and are still searched for known units. A cell with stray quotation marks is refused.

**Cost.** A harmless heading that is not on the list is refused, with a message that says what to write. So is a title such as `Payroll (JAN)`, whose brackets may hold a currency.
