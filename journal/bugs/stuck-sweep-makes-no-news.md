# stuck-sweep-makes-no-news: a stuck or failed sweep has no notice

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/news.rs::a_stuck_split_is_told_and_so_is_its_end`
- **Found by:** a model that tested 0.7.0

Three blocks left a sweep out. The history called it stuck, and neither the news nor `on_event` did.

**Cause.** The news dropped every item with a purpose before it looked at its state.

**Fix.** Sweeps, splits, merges and moves into the rings have the notices of any other order. Only a child that raises a fee has none, since its parent speaks for it.
