# late-signatures-are-thrown-away: signed files that come after a fork are taken and not used

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/watching.rs::signatures_that_come_after_a_fork_get_the_order_sent_and_the_offer_listed` and `a_signers_cancellation_is_sent_again_if_its_signatures_come_after_a_fork`
- **Found by:** a model that tested the operator's tools

A signer sent a payment and an offer's opening, and a fork dropped them. `psbt submit` exited 0 and forgot both orders. The payment was never sent, and the offer never listed. Release 0.5.0 has it too.

**Cause.** The wallet saved such signatures only while a block held the transaction. Otherwise the order's key gave its item, as for a repeat.

**Fix.** It also saves them for a waiting order's transaction that a fork has removed, and that can still be mined.
