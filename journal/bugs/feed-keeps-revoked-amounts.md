# feed-keeps-revoked-amounts: the feed's reader keeps the amounts of a revoked release

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/feed.rs::the_amounts_of_a_revoked_release_leave_the_readers_books`
- **Found by:** a model that tested 0.7.0

A false release called one customer's 500 KST void, and gave another 300. After its revocation the old cursor still held, and no row came again.

**Cause.** The cursor stood only for txids and blocks.

**Fix.** It also stands for the withdrawn releases, so the feed begins again with `restarted`.

`credit.py` keeps an earlier amount where a new row has none. So a desk should start a new database after a revocation, in case the true ledger can't prove a spent deposit.
