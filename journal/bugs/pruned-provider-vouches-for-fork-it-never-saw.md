# pruned-provider-vouches-for-fork-it-never-saw: after a deep fork, a total is sure on a liar's word alone

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/lost_blocks.rs::a_pruned_provider_has_not_vouched_for_a_fork_below_the_blocks_that_it_first_lacked`
- **Found by:** a model that tested the core with lying providers

The total was sure at block 100, and the honest provider then lacked blocks 101 to 149. A fork from block 90 had a deposit in block 95, which the other provider hid. The wallet gave a total without it for block 100 of the new branch.

**Cause.** The search notes the first block that a pruned provider was moved past. A fork took that provider back to 90 and it was moved on again, but the note stayed at 101.

**Fix.** The note takes the lower height. It costs nothing.
