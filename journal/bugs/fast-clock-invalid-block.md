# fast-clock-invalid-block: a node whose clock is fast confirms an invalid block that one provider of five signs

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/votes.rs::providers_that_dissent_only_when_asked_keep_their_votes`
- **Found by:** a model that tested the core

The block was dated 2 hours and 5 minutes ahead. The node's clock was 10 minutes fast, so it took the header, and the honest providers put it off. They could not dissent from a header that they lacked, turned `late` after 45 s, and lost their votes.

The node now asks such providers about the block by its id, which needs no header, and they answer with a dissent. Comparing clocks would have closed only this door. [Time takes no vote](../votes.md) has the fix for the whole kind, and its cost. The case script passes, with and without its trigger.
