# fifth-invalid-block: one liar gets an invalid block confirmed by signing five of them

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/votes.rs::providers_that_dissent_only_when_asked_keep_their_votes`
- **Found by:** a model that tested the core

A statement holds 4 dissents, and every honest provider kept the same four. They lacked the fifth block with no excuse, and lost their votes after 45 s.

They now dissent when the node asks about that block, which takes no room in the list. A longer list would only have raised the price, and a provider also keeps only 8 unsigned branches. [Time takes no vote](../votes.md) has the fix for the whole kind, and its cost. The case script passes, with and without its trigger.
