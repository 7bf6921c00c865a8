# returned-offer-crosses-own-bid: an offer whose purchase is cancelled returns under its seller's newer bid

- **State:** fixed
- **Test:** `tests/market/crossing.rs::a_bid_above_its_makers_taken_offer_is_listed_only_once_that_sale_is_mined`
- **Found by:** a model that tried to break a fix

An offer at 0.10 was bought, and its seller bid 0.12 before the next block. The buyer cancelled. Both rows were then listed, and a taker took both.

**Cause.** A new bid is not compared with an offer that providers call taken, and nothing compared them again.

**Fix.** The wallet notes which of its offers a comparison has left out: those that are taken, sold or being cancelled. A bid above one of those is paused for as long as the wallet's own chain leaves that offer open.
The note is not saved, since every quote is compared anew after a restart. A bid that was allowed to cross makes no comparison, and so no note.

**Why not pause it only once the offer returns.** The node learns of that from providers, every 3 s and only while its owner looks at the book. The buyer chooses the moment, and could take both rows first.
The cost is that such a bid is listed a block later. A ladder's other quotes do not wait.
