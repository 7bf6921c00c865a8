# pruned-helpers-cannot-answer-for-silent-provider: If all other providers are pruned, one that answers only steps can hold a total

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures/hearings.rs::pruned_helpers_answer_for_blocks_below_their_oldest_part`
- **Found by:** a model, while it built [hearings](../hearings.md)

A pruned provider commits only to whole parts, so it has some blocks below its oldest part. A wallet that needs those searches them with the pruned providers, but none can open or dispute an unpruned provider's commitment to them.
In a search of over 1,024 blocks, if that one answers its first step and no lookup, the base-coin total waits until it answers, the others prune those blocks, or the maintainer drops it. No figure is wrong.

To excuse it would let liars dismiss an honest provider by claiming to be pruned. A fix needs parts that a pruned provider can match down to its first block.
