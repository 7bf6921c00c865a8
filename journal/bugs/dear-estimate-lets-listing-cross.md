# dear-estimate-lets-listing-cross: providers who name a high fee rate let a listing cross the book

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/checks.rs::providers_who_name_a_high_fee_rate_let_no_rest_cross`
- **Found by:** a model that checked a load's record against the promises

With three liars among four providers, limit orders rested across live rows, and gave away up to 11,600 base units where a swap's fee was 3,500.

**Cause.** A listing may give away one swap's fee, so that no crumb blocks it. That fee was at the providers' estimate, which liars can raise to 100.

**Fix.** It is at a rate of at most 10.

**Cost.** In a real spike, a listing that gives away over 3,500 base units needs `--allow-crossing`, although taking both sides may not pay.
