# quote-key-not-refused: a different quote with a used key was answered with the first one

- **State:** fixed
- **Test:** `tests/market/guards.rs::a_key_serves_only_the_quote_that_it_was_first_used_for`
- **Found by:** a model that checked a record of requests

The hash that is saved with a key left out `least_fee_rate` and `fee_budget`. It now has both. A key that an earlier release saved still matches by
the shorter hash, so its repeat posts nothing. The case passes, with its trigger and without.
