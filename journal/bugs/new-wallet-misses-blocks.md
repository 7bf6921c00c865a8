# new-wallet-misses-blocks: a wallet that is made while a block arrives gives no KST balance until its first search

- **State:** fixed
- **Test:** `crates/provider/tests/together/wallet.rs::a_wallet_that_is_made_while_blocks_arrive_waits_for_no_search`
- **Found by:** a model that ran the audit

The node notes a new wallet's height before it stretches the passphrase, and installs the wallet afterwards. Blocks that are replayed in between count as missed, although they can't have paid a seed that nobody has seen.
The balance is refused with `rescanning` until the search has passed them, which took 2 s in the audit's run `maker`. No figure is wrong.

**Fix.** The wallet begins at the last block that was replayed before it was installed. The shown block would not do, since the replay may be ahead of it.
