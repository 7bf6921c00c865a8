# sleep-leaves-list-half-paid: a sleep leaves a list half paid

- **State:** open
- **Test:** `crates/wallet/tests/trading/batches.rs::a_list_is_signed_whole_or_not_at_all_whenever_the_node_loses_its_sync`
- **Found by:** a model that played a desk's week

A node that was paused while it signed a list paid only the first parts, and the key never paid the rest.

**Cause.** Each signature asked anew whether the node was synced, and a refusal saved the earlier parts.

**Fix.** The node is asked once, and any failure undoes the whole list.

**Cost.** Each list takes a checkpoint of the wallet in memory.

**What remains.** A list that 0.5.0 has already cut short is not completed. The reply says that the rest need a new order. No expected failure shows that yet.
