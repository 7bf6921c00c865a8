# unspendable-offers-block-purchases: one seller of offers that can never be mined makes every purchase fail

- **State:** fixed
- **Test:** `crates/provider/tests/together/offers.rs::an_offer_that_misstates_its_outputs_value_is_in_no_shortlist`
- **Found by:** a model that tested the market

A seller listed 399 cheap lots, each signed for a wrong value of its output. No ledger has that value, so they stood in every book and shortlist, and each order used up its 24 tries on them.

A provider now asks its full node about each new offer within a second. It leaves one whose output is missing or differs out of its shortlists, as it does a taken one, and asks again at each block. That costs one more `gettxout` for each offer.

Purchases pass such offers over, but the book still shows them, as in [large-spend-leaves-offer-listed](large-spend-leaves-offer-listed.md).
