# leaf-tells-once: a leaf confirms an invalid block because it tells the honest providers of it only once

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/votes.rs::providers_that_dissent_only_when_asked_keep_their_votes`
- **Found by:** a model that tested the core

A leaf named an unconfirmed block once, to the members that it had at that moment. Four honest providers that answered a second later never heard of the block, and lost their votes for lacking it.

A provider now keeps its vote until it has been asked about the block. Each such visit also sends it the target's headers, so that it can sign a dissent for every node. [Time takes no vote](../votes.md) has the fix for the whole kind, and its cost. The case script passes, with and without its trigger.
