# page-says-paid-order-is-not-placed: the page says "Nothing is placed yet" of an order that is paid

- **State:** fixed
- **Test:** `tests/page/placed-elsewhere.js`, and `tests/page/shops.js` for the look-up
- **Found by:** a model that tested the commands and the page

A watch-only trader ordered on the page, and gave the signed file to `kestrel psbt submit`. With the payment final, the open dialog still said that nothing was placed. That invited a second order.

**Cause.** The dialog followed the list of unsigned orders only to see whether its order was stale. An order that had left the list read as waiting, and so did any order while the list was unknown.

**Fix.** The dialog says that the order waits only while the node lists it. Otherwise it says that the order no longer waits, or that its state is unknown. The node can't know of an order that the signer has sent until it is mined, and the dialog says so.

**Elsewhere.** The Wallet view showed the list from its last visit until a new one came. It now forgets that list. The look-up of an unmined payment gave one answer as the present state for as long as it was open. It now gives that answer's time.
