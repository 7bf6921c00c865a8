# pending-counts-unsent-cancellation: after two forks, `pending` counts a cancellation that is never sent

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/lost_cancellations.rs::pending_does_not_count_a_lost_cancellation_that_is_never_sent`
- **Found by:** a model that tried to break a fix

A fork mined a cancelled payment, and a later payment spent its change. A second fork removed it, and the full node lost its mempool. The wallet rightly sent neither the payment nor its lost cancellation.
But `pending` was that cancellation's fee, and its output read "free after the next block" for 28 blocks. The total was right, and a new `cancel` freed the coin.

**Cause.** A replaced transaction counted as evicted only while its replacement ranked higher. The payment had ended and its child was refused, so the lost cancellation outranked it and led.

**Fix.** A replacement that was once mined evicts whatever its rank.
