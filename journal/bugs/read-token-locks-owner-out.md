# read-token-locks-owner-out: a read token's idle connections lock the owner out

- **State:** fixed
- **Test:** `tests/market/revoking.rs::a_token_that_holds_every_connection_leaves_the_owner_a_way_in`, `crates/node/src/api/tls/table.rs::a_token_that_holds_every_place_makes_room_for_a_phone`
- **Found by:** a tester of 0.7.0

A dashboard leaked 512 connections, and every command of the owner then failed.

**Cause.** A scoped token's connection was never closed for another.

**Fixed.** When the table is full, the scoped token with the most connections makes room, on both addresses.
