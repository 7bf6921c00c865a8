# payment-in-gap-reads-refused: a payment that was mined in pruned blocks read as refused, and `pending` was wrong

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/pruned.rs::a_payment_in_blocks_that_every_provider_has_pruned_is_confirmed_by_the_replay`, `crates/wallet/tests/trading/figures/pruned.rs::a_payment_that_may_lie_in_skipped_and_pruned_blocks_is_not_called_refused`
- **Found by:** a model that tested the wallet

Only a search placed a plain payment. With its block pruned the wallet sent it again, and took "inputs missing" for a refusal. `pending` counted its input and its mined child's change both.

The replay now places the wallet's own payments by their ids, so the case reads `final`. A block that came by a run's proof or a release has no such ids. If it is pruned too, a refusal of anything signed before the gap counts for nothing,
and the item stays `pending` and says that it may have been mined. A transaction with a mined descendant is left out of `pending`. The case passes, with and without its trigger.
