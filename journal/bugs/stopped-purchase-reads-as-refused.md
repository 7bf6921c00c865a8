# stopped-purchase-reads-as-refused: a purchase that `kestrel stop` cuts short reads as refused

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/restarts.rs::a_stop_waits_for_the_swap_that_an_order_has_signed_and_the_order_signs_no_other`
- **Found by:** a model that played a trading desk's week

The command exited 1 with "the node is stopping", after it had bought 20 of 80 KST.

**Cause.** A stop waited only for swaps with the node's quotes. The command took every error but `outcome_unknown` for a refusal.

**Fix.** A stop waits for the node's own orders, which finish their swap, begin no other, and give a receipt. If the wait runs out, the command says that the order may have been placed, and prints its key. It does so for `in_progress` and for a reply with no code too.

**Cost.** A stop takes up to 15 s while an order is at work.
