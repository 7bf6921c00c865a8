# withdrawing-by-a-fill-does-nothing: a withdrawal by a partial fill's id answered 200, and the quote traded on

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/changes.rs::withdrawing_by_the_id_of_a_partial_fill_is_refused_and_names_the_quote`
- **Found by:** a model that tested the wallet

Any live swap's id was accepted, for the sake of a last fill. That one stands for its quote anyway. Other ids are now refused with `wrong_state`, and
the message names the quote. The case passes, with its trigger and without.
