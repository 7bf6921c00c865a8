# moved-endings-are-lost: Copying `endings-*` onto a rebuilt provider silently loses the endings that it has taken since

- **State:** open
- **Test:** `tests/open-bugs/moved-endings-are-lost.py`
- **Found by:** a model that tested the operators' tools

No fix has been tried.

- **Promise:** M36; docs/provider.md: "Keep the `endings-*` files when you move or rebuild a provider", with no word on when.
- **Steps:** A seller leaves an ending and goes away. Rebuild the provider in a new folder, where a second seller leaves one. Stop it, `cp old/endings-* new`, start it, and pass both ends.
- **Got:** The second offer never ends, though its seller saw `end_held_by` 1. Nothing is logged.
- **How often:** 2 of 2. Copied before the first start, both end.
- **Cause:** Every provider's journal is named `endings-00000001.*` (crates/provider/src/endings.rs), so the operator's `cp` overwrites it, and there is no way to merge two sets.
