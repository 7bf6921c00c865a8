# gap-calls-older-history-complete: a gap makes the history call the blocks before the genesis complete

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/older.rs::a_gap_does_not_make_the_history_of_the_older_blocks_complete`
- **Found by:** a model that tested the core

Words were restored beside pruned providers. The history lacked a deposit of block 12, and gave the genesis, block 41, as `incomplete_from`.

**Cause.** Of two reasons for an incomplete history, the one with the higher block was tested first.

**Fix.** The unsearched older blocks go first. It costs nothing.
