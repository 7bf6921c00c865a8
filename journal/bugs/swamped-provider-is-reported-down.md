# swamped-provider-is-reported-down: monitors can miss a provider that ignores most callers

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/monitors.rs::a_provider_calls_the_monitors_with_each_heartbeat_while_it_is_swamped`
- **Found by:** a model that read the code

A provider that hangs up on a monitor gives it a sign of life. One that is swamped drops the packets, and still serves the nodes that get through. Only relayed heartbeats then kept it from being reported, and hostile relays can withhold those.
No run has shown such a report.

**Fix.** A provider that has been swamped since its last statement sends the monitors its next one. Heartbeats are 10 s apart, and a silence is reported after 13 s.
