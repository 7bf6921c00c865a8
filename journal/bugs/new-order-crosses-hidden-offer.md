# new-order-crosses-hidden-offer: a new limit order bids over an offer whose purchase was cancelled

- **State:** open
- **Test:** `crates/market/tests/market/trading/limit_orders/checks.rs::a_new_order_takes_the_offer_whose_accepted_purchase_was_cancelled`
- **Found by:** a model that tried to break a fix

A fee spike held up a purchase. Its owner cancelled it and ordered anew. The new order took nothing and bid its limit, and a stranger kept 982,350 base units.

**Cause.** A node hides an offer that it has signed for, and the check for crossing leaves that out. Each new try hid it for longer.

**What is fixed.** A purchase that providers refuse for its fee hides nothing (`a_new_order_takes_the_offer_whose_purchase_providers_had_refused`). Nor does a further try (`an_order_that_waits_for_its_dropped_purchase_does_not_hide_the_offer_anew`).

**What remains.** A purchase that providers accept hides the offer for two blocks, even if it is cancelled or dies with its parent meanwhile. The fix left to try is to hide an offer only while the wallet's purchase of it is expected to be mined.
