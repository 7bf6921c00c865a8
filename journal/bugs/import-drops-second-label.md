# import-drops-second-label: An import drops a transaction's second label, and blames the wallet

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/labels.rs::an_import_shortens_a_long_label_and_joins_those_of_one_subject`
- **Found by:** a model that read public reports

**Cause.** A label from an earlier line of the same file counted as the wallet's own.

**Fix.** The lines for one address or transaction are joined first.
