# on-event-repeats-deposits-of-a-busy-desk: a busy desk hears of deposits twice

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/news.rs::a_deposit_is_not_told_again_when_its_first_event_is_no_longer_kept`
- **Found by:** a model that tested 0.7.0

With 1,000 deposits a block, 12,000 deposits had 17,000 notices.

**Cause.** The news looked for an item's earlier state among the last 10,000 events. Once its first event had left those, `final` was news.

**Fix.** [The phase of each item](../news-by-phases.md) before an event is kept with that event.
