# refused-cancellation-hides-deposit: a removed deposit reads as missing because a full node that holds it refuses a replacement

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/ancestors.rs::a_payment_stays_pending_while_a_mempool_that_holds_it_refuses_its_cancellation`, `crates/wallet/tests/trading/ancestors.rs::a_deposit_is_missing_once_the_mempool_that_refused_a_cancellation_has_dropped_it`, `crates/messages/src/submitter.rs::most_providers_choose_the_cause_though_their_words_differ`
- **Found by:** the wallet's random tests

A fork put a deposit and its payment back in the mempool, and a full node that replaces nothing refused the payment's cancellation. The wallet took any refusal for a sign that providers lack the deposit.
So `pending` left out items that the next block mined, and the wallet freed coins that the mempool still held.

A refusal that names a rival is no longer such a sign, if each rival spends the deposit too. The wallet now takes the reason that most providers give, where it took the first, so one liar can't choose it.
