# page-suggests-open-invoices-index: after a restore, Receive suggested an open invoice's index

- **State:** fixed
- **Test:** `tests/page/second-looks.js`, "suggests no index to a restored wallet, since an open invoice may have it" and "shows each payer's index, and a link only beside what it was made from"
- **Found by:** a model that tested the page

The page asked for the first index that no payer was given, had never shown any, and passed on advice that holds only if no payment is awaited. An old link also stood under a blank form.

**Fix.** Links and new addresses show their indexes, and the page asks for one above the highest. A link's form keeps the values that it was made from.
