# equal-offers-fail-purchase: a purchase finds nothing to trade among many equal offers, of which some are taken

- **State:** fixed
- **Test:** `crates/market/tests/market/shortlists.rs::a_buyer_tries_no_taken_offer_among_more_equal_ones_than_a_shortlist_holds`
- **Found by:** a model that tested the market

With over 32 open offers at one rate, every shortlist ended at that rate, and so spoke against none of them. The taken ones won ties by their outpoints, and used up the order's 24 tries.

Of equal rows, an order now prefers those that most shortlists name.
