# stop-hangs-beside-waiting-start: `kestrel stop` went on waiting for the node that a start had put in its place

- **State:** fixed
- **Test:** `tests/operator/installed.rs::a_stop_ends_although_a_start_takes_its_nodes_place`
- **Found by:** a model that tested the operators' tools

It showed in 5 of 74 stops, after [start-passes-stopping-node](start-passes-stopping-node.md) was fixed.

**Cause.** The command polled the folder's lock, and missed the moment in which that was free.

**Fix.** A stop holds the lock by which starts take turns.
