# bracket-in-title-refuses-list: `send-many` refused the title `Payouts (in LTC)`

- **State:** open
- **Test:** `crates/wallet/tests/trading/batches.rs::a_list_may_have_notes_and_small_amounts_with_exponents`. `tests/open-bugs/bracket-in-title-refuses-list.py` is expected to fail
- **Found by:** a model that tried to break a fix

The fix of [note-kst-is-paid-as-coin](note-kst-is-paid-as-coin.md) compared a bracket's whole text with the units. It is now read word by word, as the amounts' heading is.

**What remains.** A bracket with an unknown word, as in `Payroll (March)`, gets the message for an ambiguous heading. Nothing tells it from `Payroll (zloty)`.
