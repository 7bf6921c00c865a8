# altered-amount-keeps-offer-unlisted: one lying provider keeps every honest one from listing an offer

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/listings.rs::a_copy_with_another_amount_does_not_keep_providers_from_listing_an_offer`
- **Found by:** a model that tested bad peers

A liar gave the others a copy with one more token, and they refused the seller's own.

**Cause.** An offer's signature does not cover its amount, and a provider kept the first copy unchecked.

**Fix.** A provider takes an offer only with the amount that its opening's payload gives the lot.
