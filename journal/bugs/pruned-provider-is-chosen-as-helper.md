# pruned-provider-is-chosen-as-helper: Wallets ask pruned providers to answer for blocks that they lack

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/pruned.rs::no_pruned_provider_is_needed_for_the_blocks_that_it_lacks`
- **Found by:** a model that followed up leads, in a test of the crate

One provider answered nothing, and the wallet asked pruned ones in its place. Each refusal made the next pause four times as long, up to a minute.

**Cause.** A pruned provider is moved past the blocks that it lacks, so it counted as ahead, and any provider that was ahead could be the helper.

**Fix.** A helper must also have the next block.
