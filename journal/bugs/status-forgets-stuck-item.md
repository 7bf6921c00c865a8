# status-forgets-stuck-item: `kestrel status` says nothing of a stuck item once the news is read

- **State:** fixed
- **Test:** `tests/market/news.rs::a_stuck_payment_and_a_stuck_cancellation_are_told_apart_and_with_their_remedy`
- **Found by:** a model that tested the news. No release had it

**Cause.** `status` knew of stuck items only through the unread news.

**Fix.** It warns of each for as long as the wallet calls it stuck.
