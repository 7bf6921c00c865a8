# call-limit-refuses-settle: the limit of 16 open calls could refuse a taker's signed swap

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/calls.rs::calls_that_a_peer_would_refuse_as_too_many_wait_for_their_turn`
- **Found by:** a model that followed up leads

A node sent every call at once, so its own other calls could fill a host's 16 places and get a `Settle` refused. The taker would then pay to cancel.
Calls past the limit now wait at the caller, oldest first, within their own time-out.
