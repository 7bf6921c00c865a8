# unsent-payment-reads-pending: a payment that had reached no provider read `pending`, and waited for the next block

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/replacing.rs::a_payment_that_no_provider_has_answered_for_says_so_and_is_sent_again_while_it_is_wanted`, `crates/messages/src/submitter.rs::silence_and_a_stale_providers_refusals_leave_a_transaction_unanswered`
- **Found by:** a model that tested Kestrel

Relays kept a node synced while its name server was silent. A payment reached no provider, said nothing of that, and missed the next block.

**Cause.** After four tries the node told the wallet nothing.

**Fix.** Silence is a verdict. The item shows it, and the wallet queues the transaction again, so that it goes only while it is still wanted.
