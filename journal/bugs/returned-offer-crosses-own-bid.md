# returned-offer-crosses-own-bid: an offer whose purchase is cancelled returns under its seller's newer bid

- **State:** open
- **Test:** `tests/open-bugs/returned-offer-crosses-own-bid.py`
- **Found by:** a model that tried to break a fix

An offer at 0.10 was bought, and its seller bid 0.12 before the next block. The buyer cancelled. Both rows were then listed, and a taker took both. The seller has then made the two trades that it expected when it bid.

**Cause.** A new bid is not compared with an offer that providers call taken, and nothing compares them again.

No fix has been tried. A seller can't pause an offer, as it does [a quote that returns](returned-quote-crosses-own-bid.md). It could pause the bid, but the wallet does not save whether that was allowed to cross.
