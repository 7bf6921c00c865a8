# pruned-restore-counts-far-tokens: a restore from pruned providers confirms more tokens than the wallet that it came from

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/reach.rs::a_restore_from_pruned_providers_has_its_tokens_and_can_move_in_those_outside_the_ring`
- **Found by:** a model that tried to break the rule for counted keys

With the old blocks lost, a wallet counted tokens on every key that it knew. A restore knows far keys and a created wallet does not, so the two confirmed different totals at one block.
The restore now refuses its balance until those tokens are moved in, or a provider has the blocks.
