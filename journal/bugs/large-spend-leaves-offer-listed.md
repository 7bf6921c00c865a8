# large-spend-leaves-offer-listed: an offer stays in the book if its plain spend can't be proved there

- **State:** open
- **Test:** `crates/market/tests/market/listing.rs::an_offer_that_a_large_transaction_has_spent_is_not_shown`
- **Found by:** a model that fixed the market

This is the rest of [N12](N12.md). A proof holds the whole spending transaction, and one of over 8 KB fits no listing. A block that every provider has pruned
gives no proof at all.

Nobody pays for such an offer. A preview and an order both ask the providers first, pass it over and hide it. Larger listings were not tried, since every relay
would carry up to 100 KB for each.
