# unheard-dissenters-are-never-barred: liars that answered no nonce held a node in conflict for ever

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/noes.rs::liars_that_renew_their_noes_and_answer_no_nonce_are_barred`, `crates/protocol/tests/rules/noes.rs::a_relay_gets_no_provider_barred_with_a_dissent_from_before_the_nodes_start`
- **Found by:** a model that tried to break a fix

Two of four providers rejected a later block of the only chain every 80 blocks, and took no calls. After 325 blocks the node was still in `conflict`. Release 0.5.0 was synced.

**Cause.** A relayed no blocked the branch, but counted towards the bar only if its signer had answered a nonce. That rule keeps a relay from getting providers barred with old statements.

**Fix.** A no also counts if its block was mined since the node last started or woke, because the statement is then no older.
