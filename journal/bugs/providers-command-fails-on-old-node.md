# providers-command-fails-on-old-node: `kestrel providers` fails while a node of 5b2e521 is still running

- **State:** fixed
- **Test:** `crates/node/src/api/providers.rs::an_entry_from_a_node_of_release_5b2e521_can_be_read`
- **Found by:** a model that tested Kestrel

Between an upgrade of the program and the node's restart, the command failed with "missing field `checking`".

**Cause.** That field is newer than the node, and had no default.

**Fix.** It is false if the node does not give it.
