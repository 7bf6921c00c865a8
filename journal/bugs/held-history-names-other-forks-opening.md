# held-history-names-other-forks-opening: a history that is held at an old fork's block names the new fork's opening

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/forks.rs::a_history_on_the_old_chain_names_the_opening_that_this_chain_has`
- **Found by:** a model that checked a record of clients' calls; 0.5.0 has it too

An offer's opening had two versions. The first was mined, and the offer sold. A fork then mined the second while the search lagged. The history stayed at the old block, but its `offer.outpoint` was the new fork's.
In a recorded load `offer.open` was also true for an output that the named block lacked. No balance was wrong, and it ends when the search catches up.

**Cause.** `Wallet::listing` takes the version from the present view, even where `old_outcome` gives the state.

**Fix.** The history takes the opening that the old chain holds, with its fee, whether or not the offer was sold there. Cancellations and endings still take the present one.
