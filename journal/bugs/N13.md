# N13: a refused payment can be sent after a crash

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/disk_faults.rs::an_order_is_saved_and_sent_exactly_if_its_reply_says_so`
- **Found by:** a model that read the code

It is the same bug as [refused-payment-is-sent-after-restart](refused-payment-is-sent-after-restart.md). The write is taken back, and that is synced, before the refusal is given.
