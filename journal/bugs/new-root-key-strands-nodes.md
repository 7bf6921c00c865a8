# new-root-key-strands-nodes: after a change of root key, nodes with the earlier file refuse the next roster

- **State:** fixed
- **Test:** `tests/operator/keys.rs::a_change_of_root_keys_leaves_the_next_roster_to_nodes_with_either_file`, `crates/node/src/services/roster/book.rs::a_host_with_new_roots_keeps_the_old_roots_approval_of_its_files_delegation`
- **Found by:** a model that tested the operator's tools

**Cause.** `keys init` raised the roster's number, and signed no roster. The number leapt by 101 under a delegation that nobody had signed, so the next plain roster was past what the earlier file allowed.

**Fix.** A roster's number rises only with a signed roster. `keys init` changes the root keys and nothing else.
