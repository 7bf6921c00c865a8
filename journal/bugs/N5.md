# N5: for up to 10 minutes after their repair, blamed providers have no say against an invalid block

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/votes.rs::repaired_providers_hold_a_block_back_while_they_are_still_blamed`, `crates/protocol/tests/rules/votes.rs::blamed_providers_carry_no_block`
- **Found by:** a model that read the project's journal and docs

Blame took away a provider's vote and its dissents. After a fault that had most of the roster blamed, one backer decided alone, and the checker excused that.

A blamed provider that is heard now votes, and its dissent counts towards half of the voters. The votes are also counted without it, so it can hold a block back and cannot carry one.
A liar gains nothing, since it could have held blocks back by not being caught. The checker's allowance is gone.

Relays keep no connection to a blamed provider, so a node calls the blamed at once when only their votes are missing. Without that, 13 blamed liars delayed each block by 3 s on the bench. [Time takes no vote](../votes.md) has the fix for the whole kind, and its cost.
