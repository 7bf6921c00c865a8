# fast-providers-hold-slow-node: most providers' fast clocks keep a node unsynced beside an honest provider

- **State:** open
- **Test:** `crates/protocol/tests/rules/age.rs::one_right_clock_is_enough_for_a_node_whose_own_is_slow`
- **Found by:** a model that gave the promises a second reading; no release had it

If most providers' clocks are far ahead, a node that starts is unsynced until the next block, and for as long as its own clock is slow. That breaks promise 2.

**Cause.** Most clocks age a tip, which closes a case of [N6](N6.md). That fix is kept, since it turns a stale answer into a refusal. No way to have both is known.
