# fast-clock-waits-at-a-first-start: a node whose clock is far ahead is unsynced until its owner acts

- **State:** open
- **Test:** `crates/protocol/tests/rules/monitors.rs::a_node_whose_clock_is_an_hour_fast_syncs_by_itself_beside_providers_and_monitors_that_agree` is expected to fail. `crates/protocol/tests/rules/age.rs::a_fast_clock_is_cured_at_once_by_its_owner_or_by_being_set`
- **Found by:** a model that fixed the rest of the bug

This is what [the fix for restarts](fast-clock-waits-for-a-block.md) leaves. In one world the clock is wrong and the chain has paused. In the other the clock is right, and every provider has been frozen for a year and lies about the time.
The node must be synced in the first and unsynced in the second.

A new block does not tell the worlds apart either, since [liars can trail the chain](trailing-liars-keep-node-synced.md). So the node gives the reason `clock`, and [its owner sets the clock or accepts the providers' time](../clock.md).

It is open again, since 0.6.0 synced such a laptop and one cure is untried: the node could take the time from most of the roster together with two monitors. That rule needs a second reader first.
