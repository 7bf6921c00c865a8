# preview-offers-what-the-wallet-has-taken: a market order's preview names an offer that the order then passes over

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/refused_swaps.rs::a_preview_passes_over_an_offer_that_the_wallet_has_taken_though_providers_refuse_that`
- **Found by:** a model that tested the market

If providers lack the wallet's purchase of an offer, they call its output unspent. The preview then planned that offer again, and only the order found that the wallet had taken it.
Both now go by the same rule in the wallet.
