# import-drops-second-label: An import drops a transaction's second label, and blames the wallet

- **State:** open
- **Test:** `tests/open-bugs/import-drops-second-label.py`
- **Found by:** a model that read public reports

No fix has been tried.

- **Promise:** `docs/shops.md`: an import takes a file's `addr` and `tx` records, and replaces no label.
- **Steps:** A wallet with no labels imports a BIP329 file with two `tx` lines for one deposit: `invoice` and `Order 7`. BTCPay Server writes a line for each tag in this way.
- **Got:** Only `invoice` is kept, which is the tag that says least. The command prints "Left out, since the wallet has another label: 1", although the wallet had none. Joining the two, or a true message, would pass.
- **How often:** 3 of 3. The control passes.
- **Cause:** `import_labels` (`crates/wallet/src/labels.rs:157`) takes a label from an earlier line of the same file for the wallet's own.
