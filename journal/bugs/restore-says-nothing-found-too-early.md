# restore-says-nothing-found-too-early: `wallet restore` said that it had found nothing while its search went on

- **State:** fixed
- **Test:** `tests/market/slips.rs::a_restore_does_not_say_that_it_found_nothing_while_its_history_is_incomplete`
- **Found by:** a model that tested the operators' tools

The words held only coin from before the genesis, and the provider was still indexing those blocks.

**Cause.** The command did not look at the history's `incomplete_from`.

**Fix.** While that is set, it says that the search is not whole.
The page adds "so far" while the wallet has a gap, which no test covers.
