# dropped-amounts-falsify-pending: after a revocation and a fork, `pending` is wrong

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/revoked.rs::orders_that_a_fork_unmines_after_a_revocation_count_as_they_were_signed`
- **Found by:** a model that tested the operator's tools

A fork removed a payment, a purchase and an offer. `pending` read -2,000 KST for +90, and the offer could not be cancelled.

**Cause.** The revocation had dropped those mined orders' amounts, and nothing brought them back when they were unmined. Their token change counted as nothing.

**Fix.** The wallet keeps such amounts aside, and an order of its own has them whenever it is off the chain.
