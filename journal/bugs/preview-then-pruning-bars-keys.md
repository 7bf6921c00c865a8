# preview-then-pruning-bars-keys: a restored wallet refuses its first key if a block has been pruned since its survey

- **State:** not a bug
- **Test:** `crates/wallet/tests/trading/repeats.rs::pruning_after_a_preview_bars_only_bare_keys_and_a_restart_changes_nothing`
- **Found by:** a model that tested the fix for [preview-uses-up-long-wait](preview-uses-up-long-wait.md), of which this is a cost

A restored wallet pays with no key, and then sleeps through a deposit whose block every provider prunes. Its first key gets `wrong_state` until the node restarts. Orders with no key go on.

The manual says that such a wallet refuses new keys while it lacks blocks, and the block that it could not read may hold another copy's order. The finder saw no promise broken.

A reviewer doubted that, since a refusal which a restart ends is needless. With today's keys a restart changes nothing. A bare key gets `key_unverifiable` until a provider has the blocks, and a preview's key pays at once.
