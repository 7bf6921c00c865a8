# unkeyed-payment-replaces-lost-order: a restored wallet's payment with no key replaced an unmined one

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that tested the fixes for keys

A rent with a key waited in the mempool, and the wallet was restored. A payment with no key took the rent's coin at a higher fee, although another coin was free.

**Cause.** Only a key began the [survey](put-back-folder-forgets-an-unmined-order.md), which also tells which coins to spare.

**Fix.** In a wallet that knows itself to be a copy, a wallet order with no key begins the survey too. It waits up to 20 s and then goes on, so no provider can stop it. A `cancel` does not wait, since it does not read the lists.

**The cost.** Each such order takes 20 s until the survey ends. That is 45 s if one provider stalls, and for as long as none shows its mempool.

**What is left.** [Some orders don't wait](unwaiting-order-replaces-lost-one.md). The [limits of sparing](copy-replaces-order-it-calls-placed.md) stay: a payment still takes a listed coin if no other will do.

**Since then.** That wait went with the move to [keys that the chain enforces](../idempotency-keys.md), and the bug came back. A copy now asks for the lists once in each run, as soon as its search has caught up, and no order waits.
An order that comes before any answer falls under [a stated limit](unwaiting-order-replaces-lost-one.md).
