# exponent-hides-rounded-amount: a list's `1.23E-05` was paid although a spreadsheet may have rounded it

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::an_amount_whose_exponent_may_hide_lost_digits_is_refused_unless_it_has_been_paid`
- **Found by:** a model that reviewed 0.6.0

A spreadsheet's scientific format shows three digits, and saves 0.00001234 as `1.23E-05`.

**Fix.** Such an amount is refused if it shows three digits or more, its last is not 0, and that one is worth more than the smallest unit. The repeat of a list that has been paid still gives its items.

To refuse every exponent would bring back [an earlier bug](ordinary-payee-lists-are-refused.md). So `5.00E-05` is still read as written, although 0.00005004 is saved as that too. The difference is at most 0.5%, and the preview shows the amount.
