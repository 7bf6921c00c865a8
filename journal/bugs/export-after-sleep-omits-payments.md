# export-after-sleep-omits-payments: a CSV exported just after a sleep lacks the payments that came meanwhile

- **State:** fixed
- **Test:** `crates/provider/tests/together/contact.rs::a_node_that_is_not_synced_exports_no_history`
- **Found by:** a model that played a desk's week

**Cause.** The export was served like the history, which names its block and so may be old.

**Fix.** It is served like a balance, and refused with `unsynced`.

**Cost.** A node that is offline exports nothing. Its history is still served as JSON.
