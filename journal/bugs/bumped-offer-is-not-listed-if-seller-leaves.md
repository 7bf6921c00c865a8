# bumped-offer-is-not-listed-if-seller-leaves: an offer whose fee was raised is not listed while its seller is away

- **State:** fixed
- **Test:** `tests/market/providers.rs::providers_expect_an_offer_whose_opening_has_got_a_higher_fee`
- **Found by:** a model that wrote none of the code

**Cause.** The market reads the wallet's offers again only after an event or a block. A higher fee gave the offer a new text and made no event, so providers never got that text.

**Fix.** A new text makes an event. If miners take the replaced opening after all, its offer is listed only once the seller is back.
