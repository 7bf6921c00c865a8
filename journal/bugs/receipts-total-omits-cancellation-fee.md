# receipts-total-omits-cancellation-fee: a list's receipt leaves fees out of its total

- **State:** fixed
- **Test:** `tests/page/figures.js`, "counts a cancellation in the fees of a list" and "counts a child in the fees of a list"
- **Found by:** a model that tested the commands and the page

The second of a list's two parts was cancelled. Once that was mined, "Network fees, in all" read 3,174 units, and the parts had paid 6,842.

**Cause.** The page left a failed part out of every sum, although such a part may have paid a fee.

**Fix.** The total has the fee of every part. It also has those of the children that raise a part's fee, which it had missed because they are items of their own. The tests compare it with what the balance has lost.
