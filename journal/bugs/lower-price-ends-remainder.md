# lower-price-ends-remainder: a lower price ended what was left of a quote

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/changes.rs::a_price_at_which_the_rest_could_not_be_paid_for_is_refused`
- **Found by:** a model that tested the market

A change checked that the quote's whole amount was worth a payment that full nodes relay. If what was left of it was not, the change was accepted, the quote
ended, and the next change was told that it was filled. Such a price is now refused, and the refusal says what to do.
