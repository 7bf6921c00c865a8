# history-at-a-fork-calls-gone-offer-open: a history that is held at a fork calls a sold offer open

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/forks.rs::a_history_at_a_fork_calls_no_offer_open_that_is_sold_or_yet_to_be_opened`, `crates/wallet/tests/trading/figures/forks.rs::a_history_at_a_fork_gives_no_item_the_outcome_of_either_chain`, `crates/wallet/tests/trading/copies.rs::an_offer_whose_sale_a_fork_has_removed_is_open_in_a_backup_that_has_yet_to_search`, `crates/wallet/tests/trading/random.rs::an_offer_whose_opening_a_liar_hides_is_open_after_a_restart`
- **Found by:** a model that checked the record of a load

A fork of 20 blocks kept an offer and its sale, and most providers were slow. The history fell to the fork, where the offer read `reorged` and open, although it was sold on both chains and did not exist at that block.
A backup that was written then did the same. In such a history a swap that the new chain held still read `conflicted`, and a payment had the txid of its later cancellation.

Slow providers [no longer make a history fall to the fork](slow-search-announces-kept-deposit-reorged.md), and the case now passes on `litecoind`. Liars that hide a token transaction still can, so the causes are fixed too:

- Where the wallet has no ledger at the history's block, it used a flag that was saved before the sale. A sale now clears that flag, and an offer whose opening lies above that block reads closed.
- An item that ends above that block kept its earlier state beside the later txid. It now shows its order's txid, and reads `reorged` if the fork has replaced its rival.

So an offer whose sale an unread fork has really removed may read closed until the search has caught up.

The first fix called every `reorged` offer closed while the search was far behind, also one that the wallet had since seen back in the ledger. The random tests failed 3 of 21 fresh runs for that.
It also called an offer closed whose opening a liar had hidden, which failed 1 of about 100.
