# false-monitors-hold-node-for-good: two false monitors hold a node that reaches only a minority for as long as they like

- **State:** open
- **Test:** `crates/protocol/tests/rules/stale_minority.rs::two_false_monitors_hold_a_node_only_until_the_providers_next_block`
- **Found by:** a model that gave the promises a second reading; no release had it

The promise is that the provider's next block ends the wait. It now lasts until the monitors stop or the node hears most of the roster.

**Cause.** [Monitors report the work of a current tip](stale-minority-is-believed.md), so that a provider which trails and still moves is not believed. That fix is kept, since it turns a stale answer into a refusal. No cure has been tried.
