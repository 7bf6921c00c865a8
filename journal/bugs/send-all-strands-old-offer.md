# send-all-strands-old-offer: `send all` takes away an old offer's last fee coin

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/upgrading.rs::no_order_takes_the_last_coin_for_cancelling_an_offer_with_no_reserve`
- **Found by:** a model that tested orders on the real programs

A wallet with an offer of 0.4.0 sent away all else that it had. It later cancelled with a deposit that a fork replaced, and the offer sold. That is [K4](K4.md), in a state that the wallet had made itself.

**Cause.** No order kept a coin for the cancellation.

**Fix.** While an offer with no reserve is open, the check before each signature refuses to give away the last coin that is final or is the wallet's own change. The refusal names `offer remake`.
