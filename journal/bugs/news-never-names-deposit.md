# news-never-names-deposit: the last notice of a deposit is that its amounts are unknown

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/news.rs::a_deposit_is_named_once_though_a_fork_has_it_searched_again`
- **Found by:** a model that tested 0.7.0

A fork mined a deposit again, and its kind was unknown until the search had passed. News that was read just then never got its second notice.

**Cause.** The news took an item's kind as it was at the reading, and no event followed that change.

**Fix.** [The phase of each item](../news-by-phases.md) is saved with its events. A deposit that was once named stays so, and one that was not gets an event when it is.
