# refusals-fill-the-uplink: a crowd left a provider a sixth of its greetings

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/crowds.rs::ten_times_the_callers_that_a_provider_can_serve_cost_it_under_a_tenth_of_them`
- **Found by:** `lab bench callers`, on a line of 2 Mbit/s

A provider that could greet 131 callers a second greeted 21 of 1,400. Each refusal sent three small packets, and those filled the line. It also admitted callers in bursts, whatever its processor had free.
[Overload](../overload.md) has the fix. Refusals are limited only on Linux.
