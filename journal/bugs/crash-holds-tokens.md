# crash-holds-tokens: after a crash a wallet refuses its balance until it has searched

- **State:** fixed
- **Test:** `crates/provider/tests/together/wallet.rs::tokens_wait_for_no_search_after_a_crash`
- **Found by:** a model that attacked changes which it had not written

A start replays the blocks above the ledger's snapshot. The wallet saved its place only with its other writes, which come every 50 searched blocks. If the snapshot was newer, the wallet took the blocks between for missed.

**Fix.** The snapshot's own thread saves the wallet's place first. That is one small write for each snapshot, and no block waits for it.
