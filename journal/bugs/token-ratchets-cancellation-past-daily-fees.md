# token-ratchets-cancellation-past-daily-fees: a trade token raises a refused cancellation's fee without bound

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/endings.rs::a_refused_cancellation_does_not_raise_what_its_offer_can_cost_anyhow`
- **Found by:** a model that tested the clients

A buyer took an offer at a high rate. A bot with 10,000 in daily fees cancelled again at each refusal, and its 24th cancellation paid 332,100.

**Cause.** Past the day's fees, a cancellation may pay an ordinary fee more than its trade can cost already. That cost included the earlier cancellations, so each one raised the bound for the next.

**Fix.** The bound is what the trade can cost if nobody cancels it. The day's sum still counts the cancellations.
