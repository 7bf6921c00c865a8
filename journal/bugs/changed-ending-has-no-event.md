# changed-ending-has-no-event: an item's last event says `conflicted`, and the history says `cancelled`

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/random_copies.rs::an_event_tells_of_an_item_that_changes_from_one_ending_to_another`
- **Found by:** the wallet's random tests, on fresh seeds

Two copies of a wallet ran at once. One bumped and cancelled while the other paid, and a list's key was then repeated. An item read `cancelled` in the history, and `conflicted` in its last event. In both states it has moved nothing.

**Cause.** It was a [refused child that had ended too early](ended-child-is-mined.md). An item that has ended is not read again, so no event told when a block then shut it out.

**Fix.** The same as for that bug.
