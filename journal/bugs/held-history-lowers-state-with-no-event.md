# held-history-lowers-state-with-no-event: a history that is held at an older block calls a final item `confirmed`, with no event

- **State:** open
- **Test:** `crates/wallet/tests/trading/random.rs::an_event_tells_of_an_item_that_is_no_longer_final_in_a_history_that_is_held`
- **Found by:** the wallet's random tests, on fresh seeds

Two of 30 runs showed it, with `PROPTEST_RNG_SEED` 7109 and 7112. A copy of a wallet skipped blocks around a reorganisation. Its last event for an item said `final`, and its history `confirmed`. It has not been shown on a real node.

By reading, `hold_history` can lower the history's block without stating the items anew. It came with the fix of [K2](K2.md). No fix has been tried.
