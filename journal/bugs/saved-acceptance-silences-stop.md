# saved-acceptance-silences-stop: an earlier run's acceptance hides that no provider has a payment

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/quotes.rs::an_acceptance_that_has_ended_a_refusal_counts_in_no_later_run`
- **Found by:** a model that tried to break a fix

A payment was refused, and later accepted. In the next run no provider answered, but neither the item nor `kestrel stop` said so.

**Cause.** The acceptance that ended a [saved refusal](restart-cancels-returned-quote.md) was saved too, and passed for an answer in the next run.

**Fix.** The wallet saves only that the refusal has ended.
