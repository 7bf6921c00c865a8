# refused-order-is-sent-later: orders that were refused are signed and sent later

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/disk_faults.rs::an_order_is_saved_and_sent_exactly_if_its_reply_says_so`
- **Found by:** a model that tested the API

A backup that failed to reopen the journal left the wallet loaded with none. Later orders were refused, but stayed in memory, and were saved and sent once the journal opened: three payments for one.

A backup now reads the records without closing the journal, and a failed save always discards what the order changed. The test was seen to fail with the old journal, but not with this cause alone.

The case that first showed it passes, with its trigger and without.
