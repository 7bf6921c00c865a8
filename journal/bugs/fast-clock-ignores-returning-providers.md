# fast-clock-ignores-returning-providers: a node with a fast clock stayed unsynced after most providers had returned

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/age.rs::a_node_whose_clock_is_fast_is_synced_after_a_restart_beside_one_provider_until_the_block_is_old`
- **Found by:** a model that tested the fixes

The node restarted while most providers were down, and said `chain_quiet` until the next block, although they had returned.

[The saved deadline](fast-clock-waits-for-a-block.md) counts only if most providers' clocks agree, and the node read those only at the moment when it first showed the block. It now reads them as soon as most are heard. The deadline stays the same.

A fast clock has since been [left to its owner](../clock.md), and the tests begin with that step.
