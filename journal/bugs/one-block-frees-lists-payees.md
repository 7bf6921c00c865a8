# one-block-frees-lists-payees: after one block a copy gives up a list's other payees

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::a_copy_does_not_call_a_batch_cancelled_while_its_first_payees_may_be_paid`
- **Found by:** a model that tested the wallet

One block had the cancellation of a list's second part, and a copy said that its coin was spent. The payees were paid anew, and a fork paid them again.

**Cause.** The reply did not look at the depth.

**Fix.** The reply says that the payments may yet be mined until the spender is final. So does `key_used_elsewhere` for a cancelled order or a failed list.
