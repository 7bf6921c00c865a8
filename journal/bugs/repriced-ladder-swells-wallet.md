# repriced-ladder-swells-wallet: Re-pricing a ladder swells the wallet's files, its backup and each start's memory for good

- **State:** open
- **Test:** `tests/open-bugs/repriced-ladder-swells-wallet.py`
- **Found by:** a model that ran stress tests

No fix has been tried.

**Promise.** M51 (re-pricing a ladder adds nothing to the history). The manual states no limit on re-pricing, and no cost.

**Steps.** Re-price a ladder of 64 quotes 6,000 times, with no trade. End the ladder, mine 7 blocks, and restart. The control sends dry runs.

**Got.**

| Calls | Wallet files | Backup | Peak memory of a start |
|---|---|---|---|
| 500 | 8 MB | 6 MB | 48 MB |
| 6,000 | 64 MB | 43 MB | 95 MB |
| 25,000 | 256 MB | not measured | 293 MB |

Each call adds 10 KB, and nothing removes it. By arithmetic, a bot that re-prices once a second adds 870 MB a day to the disk and about as much to the peak resident memory of a start. In ten days its backup passes the 6 GiB that a restore takes (A4, O2).

**How often.** Every run.

**Cause.** Each call records every rung anew (`crates/wallet/src/quote/ladder.rs:200`), with an event for each. The journal is only ever appended to (`crates/worker/src/wallet/file.rs:175`), and a start and a backup read all of it. `journal/wallet-state.md` notes that the log is never compacted, but sizes it by swaps. N16 is about strangers' transactions.
