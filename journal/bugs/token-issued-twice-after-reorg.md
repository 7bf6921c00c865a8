# token-issued-twice-after-reorg: `token issue` gets two geneses mined

- **State:** fixed
- **Test:** `tests/launch/issue.rs::no_second_genesis_is_signed_while_the_deposit_of_the_first_is_out_of_the_chain`
- **Found by:** a model that tested the operators' tools

When a reorganisation unmined the deposit, the command asked for another and signed a second genesis that shared no input with the first. It read its whole state from the chain.

It now saves the first deposit before it sends anything, and signs nothing that does not spend it.

The case that first showed it passes, with its trigger and without.
