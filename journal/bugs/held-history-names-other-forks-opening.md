# held-history-names-other-forks-opening: a history that is held at an old fork's block names the new fork's opening

- **State:** open
- **Test:** `tests/open-bugs/held-history-names-other-forks-opening.py`
- **Found by:** a model that checked a record of clients' calls; 0.5.0 has it too

An offer's opening had two versions. The first was mined, and the offer sold. A fork then mined the second while the search lagged. The history stayed at the old block, but its `offer.outpoint` was the new fork's.
In a recorded load `offer.open` was also true for an output that the named block lacked. No balance was wrong, and it ends when the search catches up.

**Cause.** `Wallet::listing` takes the version from the present view, even where `old_outcome` gives the state.

**Left to try.** The history alone should take the version that the old chain mined, since cancellations and endings need the present one. Nothing has been tried.
