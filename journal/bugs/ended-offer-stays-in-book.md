# ended-offer-stays-in-book: an offer stays in the book after its end while its seller is off

- **State:** fixed in part
- **Test:** `tests/market/absence.rs::an_offer_leaves_the_book_at_its_end_while_its_seller_is_off`
- **Found by:** a model that tested orders on the real programs

Market orders bought an offer for about 7 blocks after its end.

**Cause.** A listing does not show the end. Providers hold the ending, and acted on it only once a block could hold it.

**Fix.** A provider whose clock has passed the end leaves the offer out of its shortlists, names it in its note of taken offers, and answers that its output is gone. A seller that looks for a buyer before it ends an offer now counts only a spend in the mempool. An end in the listing would need no provider, but would change the wire and every offer's text.

A buyer who has the offer's text can still take it until the ending is mined, as the manual says. So can an order that one provider vouches for, if that provider lies. One that missed the ending [gets it from the others](one-provider-keeps-ended-offer-on-sale.md).
