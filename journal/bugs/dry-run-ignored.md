# dry-run-ignored: `dry_run` in a query, or in the body of a withdrawal, was ignored and the call carried out

- **State:** fixed
- **Test:** `tests/market/guards.rs::a_dry_run_that_a_route_does_not_read_is_refused`
- **Found by:** a model that tested the API

Orders never read their query, and withdrawals never read their body.

Every POST behind the token is now refused if it has a query, in one layer. The withdrawals read a body that may have no field. The case passes, with
its trigger and without.
