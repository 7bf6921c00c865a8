# silent-outage-uses-up-a-round: a line that goes silent after the first answer lets a stale or invalid block be shown

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/outages.rs::a_line_that_goes_silent_after_the_first_answers_costs_no_provider_its_say`, `crates/protocol/tests/rules/outages.rs::a_firewall_that_swallows_dials_lets_no_minority_carry_a_block`
- **Found by:** a model that reviewed the fix for refused dials

A node starts, and a stale provider answers at once. The honest ones need 5 s. After 1 s the node's Wi-Fi begins to drop every packet. At the deadline the node reads `synced`, 8 blocks behind.
Likewise, two of five providers carry an invalid block while a firewall drops new connections and passes the open ones.

**Cause.** One answer proved the line for the whole round. The line was tested only after a visit had ended with an error, and a test that hung was ignored.

**Fix.** A round [tests the line](../own-outage.md#what-remains) shortly before it gives up on a silent provider, and a test that hangs stops its clock.
