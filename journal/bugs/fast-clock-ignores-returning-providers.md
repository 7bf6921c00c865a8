# fast-clock-ignores-returning-providers: a node with a fast clock stayed unsynced after most providers had returned

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/age.rs::a_node_whose_clock_is_fast_is_synced_once_most_providers_return_after_its_restart`
- **Found by:** a model that tested the fixes

The node restarted while most providers were down, and said `chain_quiet` until the next block, although they had returned.

[The saved deadline](fast-clock-waits-for-a-block.md) counts only if most providers' clocks agree, and the node read those only at the moment when it first showed the block. It now reads them as soon as most are heard. The deadline stays the same.
