# evicted-opening-is-never-listed: an absent seller's offer is in no book if its opening left the mempools for a block

- **State:** no fix possible
- **Test:** `tests/market/absence.rs::an_offer_whose_dropped_opening_is_mined_is_listed_only_once_its_seller_returns`
- **Found by:** a model that checked a record of clients' calls

A seller makes an offer and stops. A fee spike drops the opening, and a miner who kept it mines it a block later. The offer's text can be taken, but no book has it until the seller returns. 0.5.0 does the same.

**Cause.** A provider forgot an expected offer at the first block at which its full node lacked the output. That kept it from [listing an offer whose parent was cancelled](provider-lists-cancelled-offer.md).

**What failed.** In [an attempt](../attempts/keep-dropped-openings.patch), a provider remembered the inputs of the opening and of its unmined ancestors. It kept the offer while nothing else had spent them, unless it was sent a cancellation.
That listed the offer, but a provider that had missed a refused cancellation then [listed a cancelled one](absent-provider-lists-cancelled-offer.md). That costs money and this bug does not, so the attempt was undone.
It also lost the offer at a restart, and asked the full node about a dropped opening at every block, without end.

**Not yet tried.** Providers could tell each other of refused cancellations, which needs a new message.

**The argument that this is a limit.** A provider can't tell a dropped opening that its seller still wants from one that the seller has cancelled, if that cancellation was refused or missed it. Listing the second sells tokens against their owner's last word, and leaving out the first only delays a sale.
Telling other providers would not close the gap, since the seller may have reached only liars. Nothing is lost: the tokens are the seller's, the text can be taken, the ending still holds, and the seller's next start lists the offer. The manual says so.

**A second reader upholds it.** A spare cancellation that another provider holds does not make listing safe, since a buyer can outbid it. A seller can sign that it wants the offer, but not that it will never cancel it.
The test shows that the text can be taken meanwhile, and that the seller's return lists the offer.
