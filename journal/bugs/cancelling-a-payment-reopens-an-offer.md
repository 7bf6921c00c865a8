# cancelling-a-payment-reopens-an-offer: cancelling a payment silently evicted an offer's cancellation

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/lost_cancellations.rs::an_offer_ends_whoever_wins_between_a_payment_and_its_cancellation`, `crates/wallet/tests/trading/random_payments.rs::no_order_takes_the_coin_for_the_cancellation_of_an_offer_whose_opening_is_refused`
- **Found by:** a model that tested the wallet

The preview left evicted cancellations out because they were "made again", which a locked wallet can't do.

The preview now lists the offer in `stops`, and every order signs at once the cancellations that it has undone. The old one stays, in case the payment wins.
A first version let a cancellation on a refused opening give up its coin, and the random test showed the next order taking it. Such a cancellation now holds its coin.

The case passes, with and without its trigger.
