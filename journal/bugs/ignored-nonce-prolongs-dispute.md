# ignored-nonce-prolongs-dispute: two liars held a catch-up for two deadlines

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/disputes.rs::bystanders_that_ignore_the_nodes_nonce_do_not_prolong_a_dispute`
- **Found by:** a model that read the code

One liar let its dispute run out, and another ignored the node's nonce. The node took the silence for its own, and began the 10 s again at the next heartbeat.

**Cause.** The nonce went only to the provider that had been heard last, and a liar can choose to be that one.

**Fix.** If nobody has signed 1.5 s later, every provider gets a nonce.

**Cost.** Two liars can make a node that has caught up by proofs send one more nonce to each provider.
