# changed-ending-has-no-event: an item's last event says `conflicted`, and the history says `cancelled`

- **State:** open
- **Test:** `crates/wallet/tests/trading/random_copies.rs::an_event_tells_of_an_item_that_changes_from_one_ending_to_another`
- **Found by:** the wallet's random tests, on fresh seeds

Two copies of a wallet ran at once. One bumped and cancelled while the other paid, and a list's key was then repeated. An item read `cancelled` in the history, and `conflicted` in its last event. In both states it has moved nothing.

The same moves pass on 0.6.0. The cause is not traced.
