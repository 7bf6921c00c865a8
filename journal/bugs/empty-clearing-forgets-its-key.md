# empty-clearing-forgets-its-key: a late repeat of a clearing ended a later ladder

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/ladders.rs::the_repeat_of_a_clearing_that_found_nothing_leaves_a_later_ladder`
- **Found by:** a model that read the code, and another that reproduced it

A key was saved only with an item, and the clearing of an empty ladder has none. Its key is now saved without one.
