# and-or-heading-is-refused: the heading `amount (KST and/or LTC)` was refused

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::a_heading_with_and_or_allows_both_assets`
- **Found by:** a model that tried to break a fix

**Cause.** A heading allowed both assets only if exactly one `and` or `or` stood between them.

**Fix.** An `or` may follow that word.
