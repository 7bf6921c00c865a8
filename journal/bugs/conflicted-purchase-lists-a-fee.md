# conflicted-purchase-lists-a-fee: a purchase reads `conflicted` while its cancellation is still on its way

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/replacing.rs::a_lost_purchase_is_cancelling_while_its_cancellation_is_on_its_way`
- **Found by:** the model's family `market` (seeds 940118, 940198 and 940360), and the audit's rule `lost_races_cost_nothing` on real nodes

A purchase was cancelled, and a rival then spent the other side's input. The cancellation spends only the buyer's coins, so it stayed in the mempool. The item read
`conflicted`, which says that it is over and its coins are free. But it listed the cancellation's fee, and it turned `cancelled` once that was mined. Until then the
ended items added up to less coin than the trader held. No coin was missing.

The state looked only at mined cancellations once the order had lost, while the fee and `pending` also count an expected one. Such an item now reads `cancelling`.
It reads `conflicted`, with no fee, if the wallet does not expect the cancellation to be mined. Neither checker was changed.

The cost is that a market order counts such a fill as `undecided` until the cancellation is mined.
