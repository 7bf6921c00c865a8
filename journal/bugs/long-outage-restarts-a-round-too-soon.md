# long-outage-restarts-a-round-too-soon: a captive portal that lets go after 30 to 40 s leaves a node synced at a stale block

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/outages.rs::an_outage_in_which_nobody_is_heard_may_last_longer_than_a_firewall_is_believed`
- **Found by:** a model that tried every length of outage from 7 to 69 s

A stale provider answers a starting node at once. Then the node's network resets every dial and passes nothing for 35 s. The honest providers need 5 s, and the node shows the stale block before they answer.

**Cause.** Tested hosts can feign [a firewall](refused-dials-use-up-a-round.md), so the round began again after 30 s. It did so even if the node had heard nobody in that time.

**Fix.** After those 30 s the round waits for any provider's statement, as it does after every other outage.
