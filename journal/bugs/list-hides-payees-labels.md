# list-hides-payees-labels: The history and the CSV show no payee's label for `send-many`

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/labels.rs::a_list_shows_its_payees_labels`
- **Found by:** a model that checked a record of clients' calls

**Cause.** An item's `to_label` came only from `to`, which a list lacks.

**Fix.** It has the labels of the item's payees too, so the history, the page and the CSV show them.
