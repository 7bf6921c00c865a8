# check-misses-forbidden-calls: `provider check` passes a full node that forbids needed calls

- **State:** fixed
- **Test:** `tests/launch/check.rs::each_needed_call_that_the_full_node_forbids_is_named`
- **Found by:** a model that tested the connectors

The check never made five of the calls that a provider needs. It now makes each with no arguments, which changes nothing, and names those that are forbidden.

The case that first showed it passes, with its trigger and without.
