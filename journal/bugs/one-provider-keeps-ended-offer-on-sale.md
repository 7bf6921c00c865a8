# one-provider-keeps-ended-offer-on-sale: one provider that missed the ending keeps an ended offer in the book

- **State:** open
- **Test:** `tests/open-bugs/trade/one-provider-keeps-ended-offer-on-sale.py`, which is run by hand
- **Found by:** a model that tried to break a fix

This is the rest of [ended-offer-stays-in-book](ended-offer-stays-in-book.md). One provider of three was restarting at the listing. Ten seconds after the end, with the seller off, a market order bought the offer.

**Cause.** Only a provider that holds the ending hides the offer, only the seller hands endings over, and a trader keeps an offer that any provider calls unspent. That last rule is right against liars.

An ending is signed by the offer's key, so it proves itself. Providers could pass endings on, or give one with their answer. Neither is built.
