# returning-providers-abstain-on-every-block: absent providers that returned with a new block abstained on every block

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/noes.rs::absent_providers_that_return_with_a_new_block_do_not_abstain_while_its_header_comes`
- **Found by:** a model, once the drawn splits let the valid chain grow

Four absent honest providers answered a round by signing a block whose header the node lacked. In the instant before that header came, three backers carried an invalid branch. Four of 300 drawn runs showed it.

**Cause.** An absent provider that was heard and owed a header abstained on all blocks, with no round and no roll call. That spared nodes a wait for liars that never give a header.

**Fix.** The exception is gone. Every absent provider is asked about each block, and is outvoted only by the roll call.

**Cost.** If half of the roster sign blocks without giving their headers, each block waits 10 s, as it does when they are silent.
