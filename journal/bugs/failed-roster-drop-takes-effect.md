# failed-roster-drop-takes-effect: A `roster drop` that fails on a full disk drops the provider all the same

- **State:** fixed
- **Test:** `tests/operator/full_disk.rs::a_roster_that_the_node_spreads_but_cannot_save_goes_into_the_network_file`
- **Found by:** a model that tested the operators' tools

**Cause.** The node spreads a roster before it saves it, and replied with the bare disk error. The command then left the network file as it was.

**Fix.** The reply says that the roster has been passed on, and the command writes the network file.
