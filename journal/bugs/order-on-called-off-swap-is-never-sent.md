# order-on-called-off-swap-is-never-sent: an order that rests on a swap whose cancellation was lost is acknowledged and never sent

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/lost_cancellations.rs::nothing_is_built_on_a_swap_whose_cancellation_is_lost`
- **Found by:** the wallet's random tests, on fresh seeds

Two of 240 runs showed it. A swap was cancelled, the cancellation lost the coin for its fee, and no other had been made yet. An offer then spent the swap's change.
The wallet sends nothing that rests on what its owner has called off, so the offer read `signed` and never opened.

The outputs of a transaction waited only while a rival of it lived. They now also wait while it is called off.
