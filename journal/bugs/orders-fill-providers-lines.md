# orders-fill-providers-lines: at three times the scaled fleet, nearly all orders fail

- **State:** open
- **Test:** `lab/model/tests/overload.rs::orders_are_bought_at_three_times_the_fleets_rate` is expected to fail
- **Found by:** the model

In the modelled `scaled-orders` with 1,000 nodes and `scale = 600`, which is 3,750 orders a second, 35 of 750 are bought, against a target of 99%. It was 8 of 750 before the downlink's budget and the calls in parts. No answer is wrong.

**Cause.** An order makes 20 calls. At 1,250 orders a second a provider already sends 95 to 100 Mbit/s. At three times that it is offered 630 Mbit/s, and 40% is lost. The orders that we read failed because no provider said whether their coins were unspent.

**The tail at the usual scale has grown too,** though it meets its target of 15 s. These are single runs with seed 1.

| Build | Median | p99 | Calls | Callers shed |
|---|---|---|---|---|
| `70e2a9fb` | 0.95 | 5.1 | 3.04 million | 33,600 |
| With the disputes' fix | 0.99 | 4.9 | 3.04 million | 41,600 |
| `a890b887` | 1.03 | **8.2** | 3.04 million | 1,800 |
| `416e955d` | 1.06 | **8.0** | 3.04 million | 2,000 |

Orders make no more calls than before, and no node wakes in this scenario, so neither early shortlists nor advances explain it. Providers now shed almost nobody, so callers may queue on a full line where they used to be refused at once. That is a guess, and we have not traced it.
