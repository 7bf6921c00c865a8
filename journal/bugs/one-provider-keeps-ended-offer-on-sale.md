# one-provider-keeps-ended-offer-on-sale: one provider that missed the ending keeps an ended offer in the book

- **State:** fixed
- **Test:** `tests/market/absence.rs::a_provider_that_was_away_at_the_listing_ends_the_offer_too`
- **Found by:** a model that tried to break a fix

This is the rest of [ended-offer-stays-in-book](ended-offer-stays-in-book.md). One provider of three was restarting at the listing. Ten seconds after the end, with the seller off, a market order bought the offer.

**Cause.** Only a provider that holds the ending hides the offer, only the seller hands endings over, and a trader keeps an offer that any provider calls unspent. That last rule is right against liars.

**Fix.** Each provider gives every other the endings of the offers in its book, with the call that a seller uses. It gives them again to one that has restarted, and repeats a refused one after each block.
A provider also knew of no ended offer in the first second after its start, and now does.

| Option | Result |
|---|---|
| **Providers give endings to each other** | Chosen. It needs no new message, and a purchase takes the same calls. The receiver checks an ending as it does a seller's, so a liar gains nothing |
| A provider shows the ending to the buyer | The buyer takes the first yes. It would have to wait for every provider, and trust its own clock |
| Providers fetch endings from each other | A caller is not known to be a provider, so anyone could read sellers' ends and change addresses |
| The book carries endings | It would also stop a lying provider's yes, but gives every carrier those same secrets. A liar has the offer's text, and can buy it itself |

**Cost.** With 14 providers, each gets an ending 13 more times, and checks it each time. One provider sends another at most 32 endings every 100 ms, one call at a time. These figures follow from the limits, and were not measured.

A provider that starts, or is reached again, after an end can still vouch for the offer until another's next try, which comes within a second of a connection. A buyer who has the offer's text can take it until the ending is mined, as the manual says.
