# burst-of-orders-hides-maker: a taker's own burst of orders hid a healthy maker for up to 1,024 blocks

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/silence.rs::orders_that_fail_together_hide_a_maker_no_longer_than_one_does`, `crates/protocol/tests/rules/calls.rs::calls_that_a_peer_would_refuse_as_too_many_wait_for_their_turn`
- **Found by:** a model that tested the API

A host refuses a peer's 17th open call. The taker took that for the maker's failure, and each order that failed so doubled the time for which the
maker was hidden.

A node now keeps its 17th call back until the peer has answered an earlier one. No order starts on a hidden row, so a failure of a row that is already
hidden adds nothing. The case passed five times in a row, and passes without its trigger.
