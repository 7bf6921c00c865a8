# unseen-fork-hides-dead-ancestor: a wallet that slept through a fork does not learn that a swap's ancestor was replaced

- **State:** open
- **Test:** `crates/wallet/tests/trading/ancestors.rs::such_a_swap_also_ends_for_a_maker_that_slept_through_the_fork`
- **Found by:** a model that fixed [the case of a wallet that saw the fork](swap-after-fork-misses-dead-ancestor.md)

A fork sends a transaction back to the mempool. The taker does not know that, so its swap rests on a parent that it does not show. A rival of that parent is then mined.
A maker that never saw the abandoned block reads `pending`, with providers' refusal. The swap holds no coins and counts in no balance, but the maker pays to cancel it, within its fee budget.

**Cause.** A wallet can ask only about branches that it has seen.

**A possible fix.** Providers could walk their own abandoned branches, or give the unconfirmed ancestors of a transaction when they accept it. The second would also cover [hidden parents](K15.md).
