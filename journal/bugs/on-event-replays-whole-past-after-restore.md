# on-event-replays-whole-past-after-restore: `on_event` announces a restored wallet's whole past

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/news.rs::a_restore_tells_of_its_last_week_and_of_all_that_comes_later`
- **Found by:** a model that tested 0.7.0

After a restore from words, the program ran for deposits and payments that were 30 days old.

**Cause.** The limit of a week held only for a reader with no place in the events, and the program took its place while the wallet was still empty.

**Fix.** No reader is told of what was mined over a week before the restore. The numbers of the events already hold that time.
