# catching-up-feed-loses-deposits-amount: after a catch-up, a deposit's amount never reaches the feed's reader

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/feed.rs::a_standby_that_catches_up_calls_a_deposit_final_only_with_its_amount`, `crates/wallet/tests/trading/feed.rs::a_reader_ends_with_the_chains_deposits_after_restores_failovers_forks_and_lies`
- **Found by:** a model that tested 0.7.0

A standby was off while 500 KST came, were swept and were partly paid out. It started from a later release. In mid-search the deposit's row was `final` with null tokens, and no row followed once the amount was proved. `credit.py` credited nothing for good.

**Cause.** A row was final by its height alone, and was repeated only when it moved or became final.

**Fix.** A row without an amount stays `confirmed` until the search has ended. The cursor remembers the first such row and the evidence that it rested on, and the rows [come again](../last-sure-block.md#the-feed) when that evidence changes.
