# refused-orders-rewalk-old-branch: a refused order made each provider read the whole abandoned branch at every block

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/ancestors.rs::a_provider_reads_an_abandoned_branch_once_however_long_an_order_is_refused`
- **Found by:** a model that tested Kestrel

After a fork of 40 blocks, each new block cost a provider 44 calls of `getblock` in place of 4.

**Cause.** An empty answer about a refused transaction did not count, since the provider might have been on the old branch.

**Fix.** Each walk keeps the first block that its provider has yet to read, and only ever goes on from there.
