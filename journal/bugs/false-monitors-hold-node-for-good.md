# false-monitors-hold-node-for-good: two false monitors hold a node that reaches only a minority for as long as they like

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/stale_minority.rs::two_false_monitors_hold_a_node_only_until_the_providers_next_block`, `crates/protocol/tests/rules/stale_minority.rs::a_quick_block_leaves_the_monitors_their_time_to_prove_a_report`
- **Found by:** a model that gave the promises a second reading; no release had it

The promise is that the provider's next block ends the wait. It lasted until the monitors stopped or the node heard most of the roster.

**Cause.** [Monitors report the work of a current tip](stale-minority-is-believed.md), so that a provider which trails and still moves is not believed. Nothing backed that number.

**Fix.** A node that it holds asks the monitors for their headers. A report that those have not proved after 10 s counts only until the providers' next block.

**The cost.** Wire 7's report has three more fields, and a held node asks once more. A monitor spends at most 40 Mbit/s on headers.
A true report may go unproved too: the monitor is past that limit or out of reach, the provider is over 2,000 blocks behind, or the node's clock puts the headers off. A trailing provider is then believed from its next block until a later report is proved, unless its tip is old. That is [K9](K9.md), as in 0.5.0.
