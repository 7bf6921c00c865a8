# large-parent-leaves-deposit-open: a dead deposit stays open if its ancestors fill more than one answer, or liars answer first

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/ancestors.rs::a_deposit_ends_though_its_lost_ancestors_fill_more_than_one_answer`, `crates/wallet/tests/trading/ancestors.rs::liars_that_answer_first_with_confirmed_ancestors_do_not_keep_a_deposit_open`, `crates/wallet/tests/trading/ancestors.rs::a_provider_whose_call_for_ancestors_has_failed_is_asked_again_at_the_next_block`
- **Found by:** a model that tested the core

A fork replaced a deposit's parent of 34 KB. The deposit stayed `reorged`, and the payments from it held the wallet's KST until they were cancelled by hand.

| Cause | Fix |
|---|---|
| A provider left out each ancestor past 24 or past 32 KB, and the wallet did not ask for the rest | A full answer ends the walk at that block, and the wallet goes on from there. One transaction may have the 100 KB that full nodes relay |
| All providers shared 128 KB, so four liars could fill that with confirmed ancestors | Each provider has 128 KB or eight answers of its own |
| A failed call about a deposit that nothing had spent counted as answered | It is repeated at the next block |

**The cost.** Liars can make the wallet keep up to 4 MB for one removed transaction, if it has that many true ancestors. Each of them can make it search the new branch again eight times after a start.

**What is left.** Past a provider's share, the next start goes on where it ended. A parent that is too large to relay is never shown. Such an item stays open until its owner cancels it, and no total is wrong.
