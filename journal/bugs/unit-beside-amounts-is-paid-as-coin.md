# unit-beside-amounts-is-paid-as-coin: a list that names another unit beside its amounts was paid in whole coins

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::a_unit_beside_the_amounts_is_never_passed_over`
- **Found by:** a model that tested the operators' tools and shops

`send-many` paid 5 coins for a row of 5 under `currency_id` = `USD`, under `Address,Amount, mLTC`, and under the title `Amounts in PLN`.

**Cause.** A column counted as notes if any word of its heading named a note. A heading with no cells under it was not read, and titles were checked only against a short list of units.

**Fix.** Every word of each further heading must be known, whether or not it has cells, and a note may not itself be a known unit. A title may have no code of three capitals and nothing after `in`, other than the two assets' names.
A heading with an open quotation mark is refused.

**Cost.** Some harmless titles are refused, such as `Payroll in March`. The error says how to write the list. A title is still free text, so one that spells out an unknown currency without `in` passes.
