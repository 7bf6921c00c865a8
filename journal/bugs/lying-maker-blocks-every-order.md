# lying-maker-blocks-every-order: a maker with one token made every market purchase fail

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/liars.rs::whatever_error_a_maker_causes_its_row_is_passed_over_and_hidden`
- **Found by:** a model that reviewed the design

All errors but three were taken for the wallet's own, and ended the order without hiding the row. A share at price 0 caused a fourth.

The default is now the other way round. Only a locked, unsynced, searching or unsaved wallet ends the order, or a lack of funds before any maker has
had a say. A row whose share needs more funds or fees than the order has is passed over and not hidden, and its error is the result if nothing else
trades. Every other error hides the row. The case passes, with its trigger and without.

A maker could also say each time that its quote was gone, or that it was busy, and then renew its sheet. That never counted as a failure, so it
would have headed every preview and stopped every order that is held to one. The sixth such answer in a row now hides it as a stalled swap does
(`a_maker_that_renews_its_sheet_and_never_trades_is_hidden_in_the_end`).
