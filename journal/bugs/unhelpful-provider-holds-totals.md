# unhelpful-provider-holds-totals: one provider that is heard and answers no wallet holds every base-coin total

- **State:** fixed
- **Test:** `lab/model/tests/bad_days.rs::a_provider_that_is_heard_and_ignores_wallets_holds_no_balance_for_long`, `crates/provider/tests/together/unhelpful.rs::a_provider_that_ignores_wallets_holds_no_deposit_restore_or_export`
- **Found by:** a model, by reading the manual. The lab had no such lie until `ignore-wallets`

A wallet gives a base-coin total at a block only once every provider that it hears has been searched that far, since any one of them may be the only honest one.
A provider that keeps signing statements and answers no lookup was therefore waited for without end. Tokens were not affected, and no figure was wrong.

Statements now commit to the index, and [another provider proves the lookups](../unhelpful-providers.md). [Whole blocks end the wait](false-commitment-holds-long-search.md) if nobody can.
