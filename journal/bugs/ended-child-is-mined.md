# ended-child-is-mined: a bump's child that reads `conflicted` can still be mined

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/random_payments.rs::a_refused_child_that_has_ended_is_never_mined`
- **Found by:** the wallet's random tests, on fresh seeds

Providers refused a bump's child, and the item ended as `conflicted`. A miner then took the child, with no fork, and the item read `confirmed`. It cost the fee that its owner had agreed to, and paid nobody else. The same moves pass on 0.6.0.

**Cause.** [The fix for a child that stayed pending](refused-child-stays-pending.md) ends it once its parent is mined, although nothing on the chain shuts it out. No item may end before that.

**Fix.** An item ends only when no version of it can be mined. A refused child reads `signed`, is not sent and holds no coin, and the next payment spends its coin first.
