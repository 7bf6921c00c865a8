# opened-standby-proves-swept-deposit-empty: after `deposits open`, a swept deposit is proved to be empty

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/feed.rs::a_copy_that_replayed_a_sweep_before_it_had_the_addresses_proves_the_deposit`, `crates/wallet/tests/trading/feed.rs::a_reader_ends_with_the_chains_deposits_after_restores_failovers_forks_and_lies`
- **Found by:** a model that tested 0.7.0

A copy replayed a sweep while it lacked the deposit address, and its operator then ran `deposits open`. A deposit of 500 KST had a `final` row with 0 tokens, and the sweep read as a purchase. Nobody lied.

**Cause.** The replay had saved the sweep's amounts without the inputs that the wallet did not know. It dropped such a partial reading when keys were added, but could not yet tell whose the inputs were.

**Fix.** It looks again whenever it learns of a mined transaction's parent.
