# pending-counts-unsent-cancellation: after two forks, `pending` counts a cancellation that is never sent

- **State:** open
- **Test:** `crates/wallet/tests/trading/lost_cancellations.rs::pending_does_not_count_a_lost_cancellation_that_is_never_sent`
- **Found by:** a model that tried to break a fix

A fork mined a cancelled payment, and a later payment spent its change. A second fork removed it, and the full node lost its mempool. The wallet rightly sent neither the payment nor its lost cancellation.
But `pending` was that cancellation's fee, and its output read "free after the next block" for 28 blocks. The total was right, and a new `cancel` freed the coin.

**Cause.** It is not traced. The figures change once providers refuse the later payment, so the balance seems to fall back on the lost cancellation. No fix has been tried.
