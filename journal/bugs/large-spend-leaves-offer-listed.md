# large-spend-leaves-offer-listed: an offer stays in the book if its plain spend can't be proved there

- **State:** open
- **Test:** `crates/market/tests/market/listing.rs::an_offer_that_a_large_transaction_has_spent_is_not_shown`
- **Found by:** a model that fixed the market

This is the rest of [N12](N12.md). A proof holds the whole spending transaction, and one of over 8 KB fits no listing. A block that every provider has pruned
gives no proof at all.

Nobody pays for such an offer. Providers leave it out of their shortlists and best rows, as they do [one with a wrong value](unspendable-offers-block-purchases.md). A preview and an order both ask them first.

The book still shows it. With one liar that has no fix: one provider calls the output spent and another unspent, and without a proof the node can't tell which is honest. Two ways are left for when all agree, and neither was built:

| Way | Cost |
|---|---|
| Larger proofs | Every relay carries up to 100 KB for each, and a mined transaction can be larger still |
| A node that shows the book asks the providers about its rows | Every open page calls every provider at each block |
