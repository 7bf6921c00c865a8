# cancelled-offer-sells-on-default-litecoind: a locked wallet's cancelled offer is sold, with no fork and with coin to spare

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/lost_cancellations.rs::a_locked_wallet_ends_an_offer_though_a_later_payment_keeps_the_coin_for_the_fee`
- **Found by:** a model that tested the wallet

A wallet made a payment, an offer and a second payment in a chain, and cancelled the first two. The full nodes replace nothing, as Litecoin Core does by default, and mined all three.
The offer's second cancellation shared its coin with the second payment, and so was lost. The wallet was locked, and a buyer took the offer.

The wallet signed ahead only for a coin that is lost with an ancestor. It now also does so if the cancellation itself has a rival for that coin: for the rival's change, that of its descendants, and the free coins.
The random test of payments missed this because its mempool always allowed replacement. It now has both kinds.
