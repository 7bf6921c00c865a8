# copy-calls-own-purchase-unknown: after a restore, the keyed repeat of a purchase reads as if that had failed

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_key_holds_for_the_purchase_of_an_offer`
- **Found by:** a model that checked a record of requests, and one that tested the clients

An offer was taken with a key, and the wallet was restored. Once the purchase was mined, its repeat got `offer_unknown`, like a buyer who has lost a race. Before that it signed a second purchase, which could end `conflicted`. A bot would then buy again elsewhere.

**Cause.** A `take` had no [tag](put-back-folder-forgets-a-key.md), since an offer trades only once.

**Fix.** It has one like any other order, and its repeat gets `key_used_elsewhere`.

**The cost.** A `take` with the first new key after a start waits for providers' mempools, as other orders do.
