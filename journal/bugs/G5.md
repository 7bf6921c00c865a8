# G5: a cancellation that lost to a buyer read "Cancellation sent … Confirmed"

- **State:** fixed
- **Test:** `tests/page/consent.js`, "gives all that a cancelled offer costs, and says if a buyer was first"
- **Found by:** a model that tested the page

The receipt's title was fixed when the node replied, while the state under it was the offer's. "Confirmed" meant that the offer had sold.

The title now follows the item. It becomes "A buyer took it first" for an offer, and "It went through before the cancellation" for a payment or swap.
The test alters the item's state on the way to the page, since the demo's miner decides a real race.
