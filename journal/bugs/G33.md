# G33: no payment has a payee after a restore from the words

- **State:** fixed
- **Test:** `tests/page/figures.js::names each payment's payees after a restore from the words`
- **Found by:** a model that tested the page

Imported labels then showed on no payment. **Cause.** `to` and `payees` came only from the saved order. **Fix.** An item with no saved order reads them from its outputs (`paid.rs`). It does so only if the amounts that the transaction states add up to its token leg, since other software may pay a remainder or make a void transfer.
