# copy-replaces-order-it-calls-placed: an older folder refuses a key as placed, and then replaces that order with its next payment

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that tested the fixes

A copy refused the key of a rent that waited in the mempool. Its next payment took the rent's coin at a higher fee, so the landlord got nothing, and the key stayed refused.

The [survey](put-back-folder-forgets-an-unmined-order.md) told only keys. The choice of coins ignored it, and nothing ever ended what it had listed.

Providers now list all of a tagged transaction's inputs that are the wallet's. Once the wallet has refused that order's key, those coins are `waiting` until a block settles it.
Before that a liar may have made the list up, so a payment takes such coins only if no others will do. An order that a block has shut out no longer holds its key.

**The cost.** A liar that sees the true order can add the wallet's other coins to it. They then wait until that order is mined, or [no provider lists it](copy-waits-for-evicted-order.md).

**What is left.** A copy still replaces a lost order that had no key, and one whose key has not been repeated if it needs that coin or trades with it. The later repeat is then refused until the replacement is mined.
