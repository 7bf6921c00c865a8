# shunned-relay-is-never-forgiven: a node never again dials a relay that it has expelled

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/swarm.rs::an_expelled_relay_is_dialled_again_only_after_ten_minutes`
- **Found by:** a model that tested 0.7.0 on slow lines

After one slow spell, a traced leaf would dial only 4 of about 17 relays.

**Cause.** Only 64 later expulsions or a restart took an address off the list.

**Fix.** An address is shunned for ten minutes.
