# late-report-revives-lag: one monitor's late report revives the time of a lag that has ended

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/monitors.rs::a_late_report_revives_no_time_for_a_lag_that_the_node_has_seen_end`
- **Found by:** a model that attacked changes which it had not written

Two monitors report a provider late. The node sees it get that block, and then lack the next for a moment. Any further report, even a liar's, made the first two count for the new lag.

**Fix.** A lag counts only if the node saw it begin before it asked for the oldest report, or if the monitors name the provider's present block.
