# liar-keeps-order-signing: one lying provider makes an order that has won sign for every other row

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/losers.rs::one_provider_that_calls_a_winner_lost_gets_no_second_signature`
- **Found by:** a model that reviewed how orders sign again

If the honest providers take over a second, one liar's refusal is the verdict. The order then asked whether its own coins were unspent, and one yes was enough, which the same liar gave. Honest providers refused
each new version for the sake of the first, so the order went down the book. Its receipt named the last price, and the liar held a signature for each row.

**Fix.** That question goes by most providers. It runs beside the shortlists, which wait for most providers too.

**The limit.** The order then stops with the swap that has won, even if it needed more.
