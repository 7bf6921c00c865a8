# cancel-all-shares-one-token-address: all cancellations of `cancel-all` pay one address

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/unsynced.rs::each_cancellation_has_keys_of_its_own_and_a_spare_however_many_there_are` and `crates/wallet/tests/trading/kinds.rs::cancellations_of_several_offers_keep_every_rule`
- **Found by:** a model that tested orders on the real programs

Three offers from separate coins were linked on the chain by the address to which their tokens returned.

**Cause.** Each cancellation was a series of its own, and all were planned before any was recorded. So each took the same next key.

**Fix.** They are steps of one series, which moves each past the keys of the earlier ones. The usual `push` counts earlier steps towards the length of a chain, and would refuse the 26th offer, so these steps are checked apart.
