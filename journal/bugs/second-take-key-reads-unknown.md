# second-take-key-reads-unknown: a restored wallet answered a purchase's second key with `offer_unknown`

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_copy_answers_a_second_key_for_an_offer_with_its_mined_purchase`
- **Found by:** a model that tested the fixes for keys

An offer was taken with one key, and again with another, which gave the same item. After a restore the second key got `offer_unknown`, like a buyer who has lost a race.

**Cause.** The second order signed nothing, so its key has no tag. And a `take` was answered only with purchases that this file had signed.

**Fix.** A `take` is also answered with a mined transaction that spends both the offer and a coin of the wallet's.

**What is left.** While the purchase is unmined, providers' lists don't show which offer it takes, so the copy can sign another. Both spend the offer, so only one is mined. So the promise holds that taking one offer twice trades once.
