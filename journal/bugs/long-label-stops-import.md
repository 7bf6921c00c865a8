# long-label-stops-import: One label of 256 characters keeps out a whole BIP329 file

- **State:** open
- **Test:** `tests/open-bugs/long-label-stops-import.py`
- **Found by:** a model that checked outside systems

No fix has been tried.

- **Promise:** docs/shops.md:53: an import takes a BIP329 file's `addr` and `tx` records. That format has no limit on a label, and lets the importer shorten one.
- **Steps:** Import three address labels, of which one has 256 characters.
- **Got:** "line 2 of the labels: a label has at most 255 characters", and none comes in.
- **How often:** 3 of 3 on 9d3468a4; the control passed.
- **Cause:** crates/wallet/src/labels.rs:180 takes a long label for a bad line.
