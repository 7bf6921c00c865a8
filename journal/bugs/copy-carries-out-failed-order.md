# copy-carries-out-failed-order: A restored copy carries out a failed purchase after its replacement

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/preview_keys.rs::so_does_one_that_is_placed_anew_with_a_bare_key_or_none`
- **Found by:** a model that followed up leads

A purchase was outbid, and its owner bought anew with no key. A restored copy that was given the old key bought again.

**Cause.** Only a preview's key and a limit order took the failed order's coin.

**Fix.** Every order that pays takes it. A failed order that nobody replaces can [still be carried out once](failed-orders-key-outlives-it.md).
