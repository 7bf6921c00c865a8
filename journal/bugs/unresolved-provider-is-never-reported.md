# unresolved-provider-is-never-reported: a monitor never reported a dead provider whose name no longer resolved

- **State:** fixed
- **Test:** `crates/node/src/net/dial/resolver.rs::a_late_answer_serves_later_dials_until_a_newer_one_comes`
- **Found by:** a model that tested the core

A restarted monitor gave such a provider an uptime of 1.0. Nodes take the least report, so each start waited 10 s to be synced and 45 s for its base-coin total.

**Cause.** A failed look-up counted as a fault of the monitor's own, and so as a sign of the provider.

**Fix.** For a monitor, a failed look-up counts as a dial that timed out. One whose own name server fails loses most of the roster and reports nothing, or is cancelled by the other monitors' reports.
