# ordinary-payee-lists-are-refused: `send-many` refuses lists as spreadsheets save them

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::a_list_may_have_notes_and_small_amounts_with_exponents`
- **Found by:** a model that read public reports

A column of names, an amount saved as `5.00E-05` and a heading in Windows-1252 were each refused.

**Cause.** The reader took two columns and no exponent, and the command decoded strictly.

**Fix.** Further columns are ignored under a heading that marks them as notes. Any other could give the unit, as `currency` does. A negative exponent is read, and a positive one is refused, since a spreadsheet has rounded it. Bytes that are not UTF-8 become U+FFFD, which no address, amount or known heading has.
