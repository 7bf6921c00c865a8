# G29: a limit order claims more in the book than the book holds

- **State:** fixed
- **Test:** `tests/page/figures.js::says how much of two bids that share their coin is in the book`
- **Found by:** a model that tested the page

The second of two bids on 1.05 coin read "In the book 4 000 KST" while the book held 1,254, and a paused order claimed its rest too. **Cause.** The page showed `resting`, which is what the quotes have left. The limit order's preview dropped the warning that a quote gets. **Fix.** An order has `listed`, which comes from the allotment that the book's rows come from. The page and `kestrel history` show that, and the preview warns of shared funds.
