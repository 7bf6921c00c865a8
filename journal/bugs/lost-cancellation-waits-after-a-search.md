# lost-cancellation-waits-after-a-search: a lost cancellation is not made again until the next block, if the wallet was searching

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/blocks.rs::a_lost_cancellation_is_made_again_as_soon_as_a_rescan_ends`
- **Found by:** a model that tested the wallet

The node tries a cancellation once for each block and event. A try during a restore or a rescan failed, and the end of a search makes no event. The offer stayed open meanwhile, and its item said that it waited for coin.

A wallet that can't sign yet now uses up no try, and the node looks again each second.
