# renewed-cancellation-kills-payment-in-spike: in a fee spike the node cancels an acknowledged payment unasked

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/reserves.rs::a_renewed_cancellation_leaves_a_payment_on_a_refused_opening_alone`
- **Found by:** a model that tested the wallet

A seller made an offer, paid somebody from its change, and cancelled the offer with that payment's change. A fee spike dropped all three. The node then stopped the payment, and paid 59,977 base units where 6,360 were agreed. Release 0.5.0 does the same.

**Cause.** The cancellation counted as lost, since providers refused its coin. Its renewal replaced the refused opening, as an ordered cancellation does, and outbid all that rested on it.

**Fix.** A renewal replaces an opening only if that stops nothing new and keeps to its bound. Otherwise it spends the offer's output.
