# list-hides-payees-labels: The history and the CSV show no payee's label for `send-many`

- **State:** open
- **Test:** `tests/open-bugs/list-hides-payees-labels.py`
- **Found by:** a model that checked a record of clients' calls

No fix has been tried.

**Promise:** H5 (lists and the CSV show an item's own label, or else those of the addresses that it pays).

**Steps:** No fault. Label a payee's address "Ann". Pay it and one other address with `send-many`. Run `kestrel history`, and export the CSV.

**Got:** Neither names Ann. The CSV's `to`, `address` and `label` are all empty, so the export does not say who was paid. A payment to the same address by `send` has the label in both.

**How often:** Every run.

**Cause:** `crates/wallet/src/export.rs:103` takes labels only from `received` and `to_label`. A list has no `to`, and its `payees` carry no labels.
