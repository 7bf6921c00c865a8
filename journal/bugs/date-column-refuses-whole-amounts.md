# date-column-refuses-whole-amounts: whole amounts were refused under `address,amount,date`

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::a_list_may_have_notes_and_small_amounts_with_exponents`
- **Found by:** a model that tried Kestrel as a new user

**Cause.** Any cell that begins with a digit might be the amount's second half, as in `1,5`.

**Fix.** A date can't be, so it is read as a note.
