# revoked-phone-loses-its-dialog: a phone that is revoked during an order closes the dialog that says what became of it

- **State:** fixed
- **Test:** `tests/page/phone.js`
- **Found by:** that test, in a run of all tests side by side

The dialog said that the order was not placed, and closed about 10 ms later, when the wallet's next call was refused. The test passed only if it saw the text in that moment, which it did in about seven runs of eight.

**Fix.** The page closes dialogs on a lost session only on loopback, where they can hold secrets. The test now waits for three more refusals before it looks. No release had this.
