# cancel-all-leaves-no-spare: an offer that `cancel-all` ended sells once the mempool is lost

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/unsynced.rs::each_cancellation_has_keys_of_its_own_and_a_spare_however_many_there_are` and `crates/wallet/tests/trading/kinds.rs::cancellations_of_several_offers_keep_every_rule`
- **Found by:** a model that tested orders on the real programs

A wallet with a passphrase ran `offer cancel-all` in an outage and locked again. A provider later took the cancellation and lost its mempool. It had no spare, so the offer sold.

**Cause.** The command had a path of its own, which signed no spares. The wallet signs them later only while it is both synced and unlocked.

**Fix.** It is now a `Recall`, as the cancellation of a limit order is, and one function signs and records both. A spare spends only its offer's output, so it is signed at once even if the node is unsynced.
