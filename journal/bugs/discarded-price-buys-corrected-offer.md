# discarded-price-buys-corrected-offer: a corrected offer can be bought at the discarded price

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/versions.rs::offers_at_two_prices_under_one_bare_key_have_two_lots`
- **Found by:** a model that tested the wallet

Two offers at different prices under one bare key had one opening, so the discarded signature bought the corrected offer.

**Cause.** A bare key's tag does not depend on the price.

**Fix.** The key stays bound to the first price. For disk images, an opening under a bare key also has a tag of its price.
