# copy-bump-evicts-placed-order: a restored backup refuses a key as placed, and its `bump` of an older payment evicts that order

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that tested the clients

A backup had an unmined payment, and lacked the rent that spent its change. The restored wallet refused the rent's key, and then bumped the payment, which evicted the rent. The key was still refused 8 blocks later.

**Cause.** Only the choice of coins knew what a refused order spends. A listed order also outlived a parent that the wallet knew to be dead.

**Fix.** An order that would spend a withheld output or replace its parent gets `wrong_state`. A cancellation is signed with a warning, since no provider's list may keep an offer open. An order ends with its parent, and its key is then free.

**The cost.** Such a copy can't raise the parent's fee while the rent is in a mempool.

**Since then.** Withheld coins went with the move to [keys that the chain enforces](../idempotency-keys.md). A copy [may replace such an order](unwaiting-order-replaces-lost-one.md), but no longer calls it placed before it is mined.
