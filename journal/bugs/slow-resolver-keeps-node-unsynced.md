# slow-resolver-keeps-node-unsynced: name look-ups that take over 8 s keep a node unsynced

- **State:** fixed
- **Test:** `crates/node/src/net/dial/resolver.rs::a_late_answer_serves_later_dials_until_a_newer_one_comes`
- **Found by:** a model that tested laptops behind faulty routers

The router ignored questions for IPv6 addresses, so a look-up took 15 s. The node was unsynced for the whole 120 s.

**Cause.** Each dial gave its look-up 8 s, and threw the late answer away.

**Fix.** The node keeps each name's last answer, and logs a name whose first look-up fails. It now syncs in 15.5 s.
