# G11: a payment to oneself, a split and a merge showed no amount or asset

- **State:** fixed
- **Test:** `tests/page/consent.js`, "says what a payment to oneself is", `tests/page/making.js`, "lists, splits and merges outputs"
- **Found by:** a model that tested the page

The page shows the legs of an order, and both are zero when all stays in the wallet.

Such a preview now says what moves, and that only the fee leaves. The history calls the item "Send to yourself", "Move within the wallet" or "Split for a
quote". It gives no amount, because the wallet records none for it.
