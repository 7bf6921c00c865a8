# K2: a history called a sale `signed` that was 49 blocks deep at its block

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/forks.rs::a_history_stays_at_its_last_right_block_until_the_search_has_the_sale_that_the_node_skipped`, `crates/wallet/tests/trading/false_proofs.rs::a_history_does_not_pass_a_sale_in_a_proven_block_until_it_lists_it_and_it_then_stays_final`
- **Found by:** a model that wrote the audit

After a catch-up by run proofs the history moved to the tip before the search had the sale's Merkle branch. Promise 5 had been narrowed to allow it.

When the ledger or a proof shows transactions that the wallet lacks, the history now stays at the last block that it was right for, with its states,
depths and events. It goes on when the search has found them, or when every provider that the node hears has been searched. The block is saved, since
the audit saw the fault across a restart. Promise 5 has the brief's wording again.

Refusing the history meanwhile was built first. It broke the audit's rule that a wallet always gives its history, and would have hidden final swaps
from a node that went offline just then.

The history can be older than the balance for a moment, and an offer reads as open at that older block. Tokens that another copy received and spent
again, all within blocks that a release snapshot skipped, leave no sign in the ledger. For those the history only gives `incomplete_from` until the
search has passed.
