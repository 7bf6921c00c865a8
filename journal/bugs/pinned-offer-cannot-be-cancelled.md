# pinned-offer-cannot-be-cancelled: the seller of a pinned offer was not told what a cancellation must pay

- **State:** fixed in part
- **Test:** `crates/wallet/tests/trading/reserves.rs::a_pinned_offer_tells_the_rate_that_cancels_it_and_pays_that_only_if_it_is_named`
- **Found by:** a model that used a real full node

A stranger took an offer at 3 units a virtual byte, and added a 90 KB child that paid 270,000 units. Cancellations at 100, 500 and 1,000 were refused, and the reason was cut off before the sum. A child at over 5.3 units could not be outbid at any rate.

**Fix.** The refusal has the sum as a number, and the item gives it with the rate that pays it. The highest rate also pays a larger sum, up to the offer's price. Beyond the price, letting the sale through costs less.

**Why the wallet does not pay it by itself.** Only providers know the sum. A second `cancel --yes` would hand lying ones the power to burn up to the offer's price, so the owner must name the rate.

**What remains.** An ending has only its reserve, and loses to a pin. The pinning purchase pays the seller's price if it is mined.

**The outside reproduction** looks for the text `0.0027`, which is the child's fee alone. The full node's own sum for the purchase and its child is 0.002803, and the item shows that. [A copy](../attempts/cases-for-wire-8.patch) asks the full node for the sum. It passes, and fails on 0.6.0.
