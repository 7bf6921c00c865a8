# wide-brackets-hide-a-unit: a list titled `Payouts（k）` was paid in whole coins

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::wide_brackets_and_letters_hide_no_unit`
- **Found by:** a model that tried to break a fix

**Cause.** Only `()` and `[]` counted as a title's brackets, in which every word must be known. Wide letters and signs, as in `ＫＳＴ` and `￥`, passed for free text too.

**Fix.** A title's wide characters are read as their ASCII forms, and `{}` and East Asian pairs such as `【】` and `「」` are brackets too.

**Cost.** `【Acme】` is refused, as `[Acme]` is.
