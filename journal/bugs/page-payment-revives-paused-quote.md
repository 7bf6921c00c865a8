# page-payment-revives-paused-quote: a payment on the page lists a locked wallet's quotes again

- **State:** fixed
- **Test:** `tests/page/slips.js`, "leaves a paused quote paused after a payment, and warns if a new quote resumes it"
- **Found by:** a model that tested the fix of [the same bug in commands](command-revives-paused-quote.md)

The passphrase in an order's dialog unlocked the wallet for 15 minutes, as its owner. A paused quote came back at its old price and was bought, and the dialog had not mentioned it.

If the wallet has a live quote, the page now unlocks it as a holder, for that order alone. An order that posts or changes a quote needs the owner's unlocking, and its dialog says that the others resume too.

The cost is that a trader with paused quotes types the passphrase for each order.
