# deposit-event-has-no-kind: a deposit's last event has the kind `unknown`

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/guesses.rs::a_deposit_that_was_announced_with_no_kind_is_announced_once_more_when_it_has_one`
- **Found by:** a model that tested 0.6.0

In 1 of 40 deposits of KST on a healthy network, the `confirmed` event had the kind `unknown`, and none followed.

**Cause.** A replay shows the deposit before the search has shown that none of its inputs is the wallet's.

**Fix.** The item is announced again when that is known. Holding the first event back was turned down, since KST would then wait for the slowest provider.
Which items wait is not saved. A start finds them again, unless the search has gone back, when it can't tell them from those whose events had their kinds.
