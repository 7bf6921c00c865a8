# miner-frames-honest-objector: a miner makes totals leave out an honest provider at once

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/false_dissents.rs::totals_wait_for_a_provider_whose_two_true_rejections_a_miner_has_outweighed`
- **Found by:** a model that attacked changes which it had not written

A full node runs a block's scripts only once its branch leads, so a miner can have it reject a block first and that block's parent later. Once the branch led by 3, both true rejections counted as [false](../false-dissents.md).
A node that showed the branch, as [K11](K11.md) allows, then let that provider lapse at once. Liars could hide a deposit in an older, valid block, where the provider had had 45 s to show it.

**Fix.** A provider lapses at once only if it has built on two blocks that it had rejected. Nobody else can cause that: a rejection needs an exact copy of the block, and a verdict that neither time nor a parent can change.
