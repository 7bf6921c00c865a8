# third-copy-calls-paid-order-conflicted: one fork leaves a paid list's items `conflicted`

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::a_third_copys_items_follow_a_list_through_forks_of_any_depth`
- **Found by:** a model that tested the wallet

Two copies signed one list with different token inputs. A fork from one chain to the other left a third copy's items `conflicted`.

**Cause.** A copy that had signed neither version needed the same first input.

**Fix.** Every copy goes by the shared tag and the payouts.
