# cancel-overpays-for-parents: a default cancellation cost 17 times the payment's fee

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/fees.rs::a_replacement_pays_for_its_cheap_parent_only_once`
- **Found by:** a model that tested the connectors

The old transaction's own rate, which included what it paid for its parents, became the rate of the whole new package. The package's rate and what BIP125 asks of the
replacement itself are now apart.

The case's cancellation costs 47,960 for a payment of 36,699, where it cost 611,805. The case passes, with and without its trigger.
