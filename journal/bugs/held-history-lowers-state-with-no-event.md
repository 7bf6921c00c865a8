# held-history-lowers-state-with-no-event: a history that is held at an older block calls a final item `confirmed`, with no event

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/random.rs::an_event_tells_of_an_item_that_is_no_longer_final_in_a_history_that_is_held`
- **Found by:** the wallet's random tests, on fresh seeds

Two of 30 runs showed it, with `PROPTEST_RNG_SEED` 7109 and 7112. A copy of a wallet skipped blocks around a reorganisation. Its last event for an item said `final`, and its history `confirmed`. It was not shown on a real node.

When a fork replaced the block at which the history was held, the history fell to the search's front, which may be far below the fork. A fork has only the items near it stated anew.
The history now falls no further than the fork, since it was right for every ancestor of its block. The random test's allowance is gone.
