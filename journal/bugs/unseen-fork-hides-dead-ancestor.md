# unseen-fork-hides-dead-ancestor: a wallet that slept through a fork does not learn that a swap's ancestor was replaced

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/ancestors.rs::such_a_swap_also_ends_for_a_maker_that_slept_through_the_fork`
- **Found by:** a model that fixed [the case of a wallet that saw the fork](swap-after-fork-misses-dead-ancestor.md)

A fork sends a transaction back to the mempool. The taker does not know that, so its swap rests on a parent that it does not show. A rival of that parent is then mined.
A maker that never saw the abandoned block reads `pending`, with providers' refusal. The swap holds no coins and counts in no balance, but the maker pays to cancel it, within its fee budget.

**Cause.** A wallet could ask only about branches that it had seen.

**Fix.** Each provider names its abandoned branches, from `getchaintips`, and the wallet has it walk those in place of the ones that the wallet saw. No provider is believed. An ancestor counts only if an input names its txid,
and the item ends only when the search proves a rival in a block of the chain.

| Way | Verdict |
|---|---|
| Providers give a transaction's unconfirmed ancestors when they accept it | It misses a maker that signs and then sleeps, as in the test. Nothing proves that an ancestor is unconfirmed either, so one liar could hang mined ones on every sound swap, and the wallet would find its chains too long to trade from |
| Providers name each branch with the height at which it forks, and the search repeats from there | This was the first plan. A liar that answers first could show the true ancestor with too high a fork. No honest provider would then have anything new to show, and the rival would never be searched for |
| **Providers name only tips, and the search repeats from a day before the signing** | Chosen. A sound swap costs nothing. A refused one costs each provider one small call for a block, and a liar with endless branches gets 128 |

**What is left.** A taker may hide a parent that was never in any block, and then replace it. No full node keeps that parent, so nobody can prove the swap dead, and the maker cancels it within its fee budget.
