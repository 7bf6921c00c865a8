# remainder-on-price-is-claimed-as-nothing: a restore takes tokens that a buyer put on an offer's price for none

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/guesses.rs::a_remainder_that_a_buyer_has_put_on_an_offers_price_is_not_claimed_to_be_nothing`
- **Found by:** a model that read the code

A buyer took 50 of an offer's 100 tokens, and left the rest on the output with the price. The seller later sent 950, and its restored words claimed that this was 900.

**Cause.** A remainder on a key for base-coin change counted as 0 if its transaction spent anything of the wallet's. But an offer's signature does not cover the payload.

**Fix.** The offers that a transaction takes no longer count for that, so the amount is unknown.
