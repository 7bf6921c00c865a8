# invalidated-branch-hides-dead-ancestor: providers did not name a branch that they had left by `invalidateblock`

- **State:** fixed
- **Test:** `tests/launch/replies.rs::a_branch_that_an_operator_has_invalidated_is_named_and_read_like_any_abandoned_one`
- **Found by:** a model that ran the case of [an earlier bug](swap-after-fork-misses-dead-ancestor.md) again beside `litecoind`

An operator's `invalidateblock` sent a swap's ancestor back to the mempool, and a rival of that ancestor was mined. Both sides' items read `pending` for all 18 blocks of the case.

**Cause.** Since [providers name the branches](unseen-fork-hides-dead-ancestor.md), a wallet looks in no others. A provider named only the tips that `getchaintips` calls `valid-fork` or `valid-headers`,
and the full node called this one `invalid`. That change had been tested only on the simulated chain, which has no `invalidateblock`.

**Fix.** A provider names `invalid` tips too. A branch need not be valid to be worth reading: an ancestor proves itself by its txid, and only a rival in the chain ends an item.
A block that really is invalid needs proof of work like any other, so it is no cheaper a way to fill a provider's 32 places. Tips that are `headers-only` stay out, since the full node lacks their blocks.
