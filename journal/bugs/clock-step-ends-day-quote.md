# clock-step-ends-day-quote: a small step back of the clock ended a quote for a day

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/changes.rs::a_quote_for_a_day_outlasts_a_small_step_back_of_the_clock`
- **Found by:** a model that tested the market

A quote ends if it has more than a day left, so that a clock which is set back can't keep it open for ever. A step of a second did that to a new quote
for a day. The rule now allows for a step of an hour.
