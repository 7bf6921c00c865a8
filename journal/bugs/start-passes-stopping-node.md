# start-passes-stopping-node: `kestrel start` said "running already" of a node that was stopping

- **State:** fixed
- **Test:** `tests/operator/installed.rs::a_start_waits_for_a_node_that_is_stopping_and_takes_its_place`
- **Found by:** a model that tried Kestrel as a new user

No node ran afterwards, so a maker's quotes stayed out of the book.

**Cause.** A node holds its folder for up to 15 s after it is told to stop, and nothing showed that state.

**Fix.** `/v1/status` has `stopping`. A start waits until the node answers that it stays, or has freed the folder. Holding the start's lock in `kestrel stop` would have missed a stop by a signal.
