# long-label-stops-import: One label of 256 characters keeps out a whole BIP329 file

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/labels.rs::an_import_shortens_a_long_label_and_joins_those_of_one_subject`
- **Found by:** a model that checked outside systems

**Cause.** A long label counted as a bad line.

**Fix.** An import shortens it, as BIP329 allows, and ends it with an ellipsis.
