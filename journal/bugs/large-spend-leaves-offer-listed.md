# large-spend-leaves-offer-listed: an offer stays in the book if its plain spend can't be proved there

- **State:** fixed
- **Test:** `crates/market/tests/market/listing.rs::an_offer_that_a_large_transaction_has_spent_is_not_shown`, `crates/provider/tests/together/offers.rs::an_offer_that_misstates_its_outputs_value_is_in_no_shortlist`
- **Found by:** a model that fixed the market

This is the rest of [N12](N12.md). A proof holds the whole spending transaction, and one of over 8 KB fits no listing. A block that every provider has pruned
gives no proof at all.

Nobody pays for such an offer. Providers leave it out of their shortlists and best rows, as they do [one with a wrong value](unspendable-offers-block-purchases.md). A preview and an order both ask them first.

The book still showed it. A node now asks providers about the offers that its trader is looking at, and hides those whose outputs most of them lack and none has.
One liar can keep such an offer shown, since without a proof the node can't tell who is honest ([N25](N25.md)). [Asking about outputs](../outspends.md) has the design and its cost.
