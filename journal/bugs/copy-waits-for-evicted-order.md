# copy-waits-for-evicted-order: an older folder holds coins for an order that has left every mempool

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that tested the fixes

A copy refused the key of an unmined order, which then left every mempool. Its coins were still `waiting` 300 blocks later, and the key was still refused as if the order were on its way.

**Cause.** The fix of [copy-replaces-order-it-calls-placed](copy-replaces-order-it-calls-placed.md) held those coins until a block spent them, and a provider was asked for its mempool only once after a start.

**Fix.** While it withholds coins, the wallet asks each provider again at each block. It frees them once every provider that it hears has listed no refused order at the node's block, and has been searched up to there.

The key stays refused until a block shuts its order out, and the refusal now says that the order has left the mempools. A miner may still have it, so a repeat with other coins could pay twice.

**The cost.** One more call to each provider for each block. A provider that is heard, and that goes on listing an evicted order or never answers that call, keeps the coins waiting until the roster drops it or the wallet is restored from its words.
Its answers are those of the one honest provider whose mempool still has the order.

**Since then.** Withheld coins went with the move to [keys that the chain enforces](../idempotency-keys.md).
