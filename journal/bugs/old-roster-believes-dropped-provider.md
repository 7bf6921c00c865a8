# old-roster-believes-dropped-provider: a node with the old roster confirmed a dropped provider's stale block, beside two honest ones

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/stale_minority.rs::a_dropped_provider_is_not_believed_beside_those_that_answer_under_a_newer_roster`
- **Found by:** a model that tested the operators' tools

The drop had moved the honest providers' places. A node that reached no relay discarded their answers, and was synced eight blocks behind.

**Cause.** An answer with another place was thrown away whole, and only an unsynced node asked for a later roster, of one provider at random.

**Fix.** The node fetches the headers of the block that such an answer names, which need no trust and show the dropped provider to be stale. It also asks each provider that names a later roster for it at once.
