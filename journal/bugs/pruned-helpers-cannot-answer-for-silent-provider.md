# pruned-helpers-cannot-answer-for-silent-provider: If all other providers are pruned, one that answers only steps can hold a total

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/pruned.rs::pruned_helpers_answer_for_blocks_below_their_oldest_part`
- **Found by:** a model, while it built [hearings](../hearings.md); no release had it

A pruned provider commits only to whole parts, so it has some blocks below its oldest part. No such helper can open or dispute an unpruned provider's commitment to them.
In a search of over 1,024 blocks, if that one answered its first step and no lookup, the base-coin total waited without end.

**Cause.** A long search read no whole blocks.

**Fix.** The wallet reads those blocks whole, up to the helpers' oldest part.

**Cost.** That can be 32,767 blocks. The two cases in which no long search is read whole belong to [another bug](false-commitment-holds-long-search.md).
