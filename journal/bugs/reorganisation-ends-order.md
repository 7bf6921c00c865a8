# reorganisation-ends-order: an order fails if its node falls behind for a moment

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/blocks.rs::an_order_waits_for_a_node_that_has_fallen_behind_since_it_began_but_not_for_ever`, `crates/market/tests/market/shortlists.rs::a_buyer_that_knows_no_row_asks_again_while_providers_change_branch`
- **Found by:** a model that ran the bad days

A few purchases in `day-stopped` and `day-mix` never ended, all on nodes that had just woken. Waking was not the cause. Those nodes became ready just as the scenario's reorganisation came.
Their orders began on the old branch, heard of the new one from the providers that they called, and were refused with `unsynced` when they came to sign.
Others ended with `no_match`: providers give no shortlist while they change branch, the order asked only once, and these nodes had no book yet.

An order that has begun now waits for its node, within its 15 s, and then chooses its row anew. One that knows no row asks the providers again. One that is placed while the node is not synced is still refused at once.
