# fork-makes-tokens-wait: after some forks a wallet refused its balance until it had searched

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/reach.rs::tokens_wait_for_no_search_after_a_stop_a_proven_run_a_fork_or_a_rescan`
- **Found by:** the audit's rule `token_balances_need_no_search`, with seed 8413

A wallet counted every block as missed that lay between a fork's start and the first replayed block. It took that start from the search, whose answer can be too low in two ways. No figure was wrong.

- The search keeps only a few old blocks, so it took a fork of 201 blocks for one of 256.
- On a full disk, each call reopened the wallet at its last save. It met the same fork again, and had forgotten the replay.

The wallet now holds on to the headers that it last followed, which give the exact start, and a failed save keeps those and the replay's place. The ledger shares the headers, so they take no more memory.

A fork of over 8 blocks that came while the node was off can still cost one search, since the wallet's file has only the search's blocks.
