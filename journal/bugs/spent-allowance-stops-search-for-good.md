# spent-allowance-stops-search-for-good: the search stopped at its allowance instead of slowing down

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/costs.rs::a_search_that_has_spent_its_allowance_goes_on_at_the_allowed_rate`
- **Found by:** a model that tested the release

The answer that spent the allowance ended its job, was thrown away, and was fetched and charged again after each rest. Now an allowance bars only further calls, and a job goes on with what it has. The case passes.
An object still counts if the node had it in its cache, so many rescans in a row are slowed to 8 KB a second.
