# old-warning-is-cleared-unread: a warning behind 50 newer notices is cleared unread

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/news.rs::newer_deposits_crowd_no_warning_out_of_the_news`
- **Found by:** a model that read the page

After 50 newer sales or deposits, the news left out that another copy had spent from the wallet. Dismissing the news cleared that too.

**Cause.** The reply had the newest 50 notices of any kind, and its cursor covers all.

**Fix.** It also has up to 50 older ones that are `spent`, `undone`, `failed` or `stuck`. A reply may therefore have 100.
