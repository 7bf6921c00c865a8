# bracket-in-title-refuses-list: `send-many` refused the title `Payouts (in LTC)`

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::a_list_may_have_notes_and_small_amounts_with_exponents`, `crates/wallet/tests/trading/batches.rs::a_heading_that_names_another_unit_is_refused`
- **Found by:** a model that tried to break a fix

The fix of [note-kst-is-paid-as-coin](note-kst-is-paid-as-coin.md) compared a bracket's whole text with the units. It is now read word by word, as the amounts' heading is. Months, `final`, `draft`, `revised` and `LiteCoin` are known words.

A bracket with an unknown word gets the message for an ambiguous heading, since nothing tells it from `Payroll (zloty)`.
