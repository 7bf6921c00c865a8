# daily-fees-miss-endings: a trade token's thief can waste over four times its `--daily-fees`

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/endings.rs::the_fees_of_a_days_trades_cover_what_their_offers_go_on_to_pay`, `crates/wallet/tests/trading/ladders.rs::the_fees_of_a_days_trades_count_a_ladders_budget_once_and_while_it_is_open`
- **Found by:** a model that tested scoped tokens. No release had it

The thief opens short offers until their openings have cost the cap. Each then ends, and pays its whole reserve.

**Cause.** The sum counted only what had been signed and sent. Quotes' fee budgets were left out in the same way.

**Fix.** It also counts each open offer's reserve, and what is left of each open quote's budget. A sale or a withdrawal gives that back. New quotes take turns with the token's other orders, so several can't pass one check.

The last order can still pass the cap, and a cancellation is never refused, though it may pay more than the reserve or the swap's own fee.
