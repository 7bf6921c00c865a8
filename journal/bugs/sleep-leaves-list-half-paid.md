# sleep-leaves-list-half-paid: a sleep leaves a list half paid

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::a_list_is_signed_whole_or_not_at_all_whenever_the_node_loses_its_sync` and `a_restore_that_finds_only_the_start_of_a_list_says_how_to_pay_the_rest_once`
- **Found by:** a model that played a desk's week

A node that was paused while it signed a list paid only the first parts, and the key never paid the rest.

**Cause.** Each signature asked anew whether the node was synced, and a refusal saved the earlier parts.

**Fix.** The node is asked once, and any failure undoes the whole list.

**Lists that 0.5.0 cut short.** They are not completed, and must not be. That release told the owner that the other payees "were not signed", and has repeated it to every use of the key. The owner may since have paid them by another order,
from another wallet, or in other amounts. A file in which that has happened can be the same, byte for byte, as one in which it has not. A repeat of the key gets `partly_placed`, which names the items and the payees that they pay, and says that the others need a new order.
That report is true, and no list can be cut short any more.

## Second reading

The argument against completing such lists holds. The file lacks the other payees, so only a repeat could pay them. A search of the history first would miss a payment from another wallet, and a repeat does not show that the owner still wants them paid.

That reader found that a restore from words called the other payments signed, which they were not, and so kept the owner from paying them. The reply now says that they may have been signed.
It names the output whose split shuts them out, after which the key says that they are unpaid.
