# copy-replaces-parent-of-placed-order: an older folder refuses a key as placed, and then replaces that order's parent

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that tested the fixes

This is the rest of [copy-replaces-order-it-calls-placed](copy-replaces-order-it-calls-placed.md). A rent spent the change of an earlier unmined payment, and an older folder was put back. It refused the rent's key.
Its next payment, at a higher fee, replaced the earlier one, so the landlord got nothing. If that parent had no key, the rent's key was still refused 8 blocks later. A restart after the refusal let the next payment replace the order itself.

**Cause.** The copy held back only the refused order's own inputs, which here are outputs that it has never seen. Providers listed no parent without a tag, and the copy did not save which orders it had refused.

**Fix.** Providers also list the inputs of a tagged transaction's unmined ancestors. The copy saves each provider's list that has a refused order, and withholds every output in it, or every coin if the list is full.

**The cost.** The coins of the lost file's other unmined orders wait too. A provider reads an ancestor twice. The wallet's file has three new records, and a provider can add one list of up to 75 KB for each refused key.
A restart no longer frees the coins; [copy-waits-for-evicted-order](copy-waits-for-evicted-order.md) says what does.

**What is left.** If a liar shows the order first and leaves its ancestors out, those are withheld only once an honest provider has answered. Only an order without a key can be signed before then.

**Since then.** Withheld coins went with the move to [keys that the chain enforces](../idempotency-keys.md). A copy [may replace such an order](unwaiting-order-replaces-lost-one.md), but no longer calls it placed before it is mined.
