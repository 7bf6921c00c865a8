# order-in-doubt-leaves-no-trace: the page forgets an order whose reply was lost

- **State:** fixed
- **Test:** `tests/page/consent.js`
- **Found by:** a model that used the page and the commands as a new trader

Closing the dialog of such an order left no sign of it. In a reloaded tab, that dialog also hid the form that asks for the link after a restart.

**Fix.** Every view names the order until it is confirmed again or dismissed, also after a reload. Dialogs close when the session ends.
