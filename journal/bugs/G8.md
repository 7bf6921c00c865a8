# G8: changing a quote of a day unlocked the wallet for only 15 minutes

- **State:** fixed
- **Test:** `tests/page/consent.js`, "unlocks for as long as a quote lasts when that is changed"
- **Found by:** a model that tested the page

Only the posting of a quote told the dialog how long the wallet must stay unlocked. After a restart, a change of price unlocked it for the usual time,
and the quote then paused.

A change now asks for the time that the quote has left, and its preview shows when that ends.
