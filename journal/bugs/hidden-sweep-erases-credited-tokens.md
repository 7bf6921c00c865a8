# hidden-sweep-erases-credited-tokens: a hidden sweep turns a credit of 500 KST into 0

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/feed.rs::a_hidden_sweep_proves_no_zero_and_the_amount_follows_once_it_is_found`, `crates/wallet/tests/trading/feed.rs::a_reader_ends_with_the_chains_deposits_after_restores_failovers_forks_and_lies`
- **Found by:** a model that tested 0.7.0

A desk was restored while two of three providers hid its sweep and the honest one was down. The deposit's `final` row had 0 tokens, and no row followed when the honest provider came back.

**Cause.** An output that the ledger lacked, and that nothing was known to have spent, counted as empty once most providers had been searched.

**Fix.** For an address that the wallet gives out, that takes every provider's word. The amount is null until then, and its row is sent again when the wallet learns more.
