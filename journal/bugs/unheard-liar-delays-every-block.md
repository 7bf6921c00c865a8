# unheard-liar-delays-every-block: a liar that answered no nonce held back every block

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/noes.rs::a_liar_that_answers_no_nonce_is_discounted`
- **Found by:** a model that tried to break a fix

One of five providers rejected each new block, and took no calls. Relays brought its statements, and it held back 9 of 9 blocks. It held back none in 0.5.0.

**Cause.** Since [a no stands](../standing-noes.md), a dissent cuts whether or not its signer is heard. But the node looked for false dissents only in providers that it heard and whose tips it knew.

**Fix.** It judges every provider by its last known word. An old statement can't frame an honest one, since a retraction must be signed later than its dissent.
