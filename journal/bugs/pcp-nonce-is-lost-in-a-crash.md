# pcp-nonce-is-lost-in-a-crash: after a crash, PCP refused the node its own mapping

- **State:** fixed
- **Test:** `tests/routers/main.rs::mapping`
- **Found by:** a model that read the code against other systems' manuals

A renewal needs the mapping's first nonce, and each start drew a new one. The nonce is now a keyed hash of the node's address, with a key that is derived from `api.token`.
