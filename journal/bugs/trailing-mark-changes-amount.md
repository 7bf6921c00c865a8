# trailing-mark-changes-amount: `1.250,` is read as 1250

- **State:** fixed
- **Test:** `crates/wallet/src/base/typed.rs::a_mark_at_the_end_does_not_settle_what_the_other_one_means`
- **Found by:** a model that read the code

A mark at the end counted as the decimal mark, and so made the other a separator of thousands. Such an amount is now refused.
