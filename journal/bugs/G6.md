# G6: the preview of a higher fee or a cancellation did not say what it would cost

- **State:** fixed
- **Test:** `tests/page/consent.js`, "gives all that a cancelled offer costs, and says if a buyer was first", `tests/page/odd-replies.js`, "shows the item and its old fee beside a new one, and what it costs in all"
- **Found by:** a model that tested the page

The page showed "Fee so far 1038" and "New fee 894", and the item then cost 1458. A new transaction replaces some of an item's fees and adds to
others, and only the wallet knows which.

A preview of a bump or a cancellation now has `total_fee`, and the page shows that. Where a new payment raises the fee, the page adds that payment's
fee to the item's.
