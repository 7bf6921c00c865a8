# page-misstates-open-orders: the page showed a limit order's first amount, and a listing's time for its end

- **State:** fixed
- **Test:** `tests/page/second-looks.js`, "lists what is left of a limit order, and names the order beside its quote" and "does not give a listing's time for that of its offer's end"
- **Found by:** a model that tested the page

A partly traded order read as if all of it were open, and its rest appeared again as an unrelated quote. The news of an offer's end bore the time of its listing.

**Fix.** The line says how much is left, and the quote names its order. The news says when a time is that of the listing or the order.
