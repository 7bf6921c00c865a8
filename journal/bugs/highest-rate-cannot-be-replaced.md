# highest-rate-cannot-be-replaced: the commands could not bump or cancel a payment at rate 2,000

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/fees.rs::a_payment_at_the_highest_rate_can_be_sped_up_and_cancelled_at_its_previews_rate`
- **Found by:** a model that read the code

They pass back the preview's rate, which is capped at 2,000, and a replacement needed 2,001. The highest rate now always passes, and the fee is what full nodes ask.

A full node with a raised `incrementalrelayfee` still refuses a default replacement. `provider check` now warns of that, and a refused cancellation can be made again at a higher rate.
