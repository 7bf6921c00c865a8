# revoked-token-goes-on-trading: a revoked token's waiting orders are signed

- **State:** fixed
- **Test:** `tests/market/revoking.rs::orders_that_wait_for_a_maker_or_for_their_turn_end_with_their_token`
- **Found by:** a tester of 0.7.0

A bot sent 40 purchases while the seller stalled. All were signed after `access revoke` had replied.

**Cause.** Each order waited in a task of its own, which never asked about its token again.

**Fixed.** An order waits in its request, and then carries a warrant that the market asks in each turn that could sign. See [the design](../authority.md).
