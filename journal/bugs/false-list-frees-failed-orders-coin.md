# false-list-frees-failed-orders-coin: a liar keeps a failed order's key alive after the next order

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that read the code

A payment of 50 KST failed, and its owner ordered 51 instead. A provider had listed the failed order's coin as another copy's, so the new order left it alone. A restored copy that was given the old key then paid the 50 too.

**Cause.** Only the very same order took that coin against a list, and any one list counted.

**Fix.** The next order spends the coin unless every provider's list has it. So one honest list is enough, if it comes in time.

**Cost.** If another copy has really spent that coin and some provider does not show it, the next order may [replace that payment](copy-replaces-acknowledged-payment.md). Nothing is paid twice.
