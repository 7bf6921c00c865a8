# restored-desk-exports-sweep-as-income: a restored desk exports its own sweep as income

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/feed.rs::a_copy_that_lacks_the_addresses_of_a_sweep_says_so_and_lists_no_trade`
- **Found by:** a model that tested 0.7.0

A desk was restored from its words, and exported for tax before `deposits open`. The export lacked both deposits, and had the sweep as income.

**Cause.** Only the feed asked whether a restored wallet might lack deposit addresses.

**Fix.** A transaction that pays only the wallet's change from inputs that it does not know makes the history incomplete, and so refuses both exports. The reason names `deposits open`.

A restored desk that has never swept still can't tell. Its exports then sum to its balance, and lack the unswept deposits.
