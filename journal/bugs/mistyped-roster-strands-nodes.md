# mistyped-roster-strands-nodes: A node that restarts on a mistyped roster never hears the correction

- **State:** fixed
- **Test:** `tests/operator/main.rs::a_provider_serves_a_trader_takes_a_new_roster_and_stops_cleanly`
- **Found by:** a model that tried the product as a maintainer

A roster gave the only provider a wrong port. A node that took it and restarted had nobody to ask for the next one.

**Fix.** The node that is handed a change of providers visits them first, and refuses it if none answers. One is enough, since it passes on the correction.

**Not built.** Nodes could also keep earlier rosters' addresses as sources of notices. That would help if the one provider that answered then died.
