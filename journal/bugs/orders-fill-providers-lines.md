# orders-fill-providers-lines: at three times the scaled fleet, nearly all orders fail

- **State:** open
- **Test:** `lab/model/tests/overload.rs::orders_are_bought_at_three_times_the_fleets_rate` is expected to fail
- **Found by:** the model

In the modelled `scaled-orders` with 1,000 nodes and `scale = 600`, which is 3,750 orders a second, 35 of 750 are bought, against a target of 99%. It was 8 of 750 before the downlink's budget and the calls in parts. No answer is wrong.

**Cause.** An order makes 20 dials, of which 12 reach a provider that answers, and asks those 44 questions. At 1,250 orders a second a provider already sends 95 to 100 Mbit/s. At three times that it is offered 630 Mbit/s, and 40% is lost. The orders that we read failed because no provider said whether their coins were unspent.

**The tail at the usual scale has not grown.** Single runs gave 5.1 s on `70e2a9fb` and 8.0 s on `416e955d`, but five seeds give a mean of 6.7 s before and 6.5 s now. [The trace](../large-checks.md#orders-did-not-grow-slower) lists an order's calls, and says why none was dropped.
