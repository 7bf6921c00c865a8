# older-transfers-read-as-kst: An earlier token's transfers read as KST

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/older.rs::an_earlier_tokens_transfers_move_no_tokens_and_open_no_offer`
- **Found by:** a model that tested a fix; no release had it

Words had held an earlier token on the same base chain. Restored on the new network, they listed receipts of KST and an open offer. The totals were right.

**Cause.** The history read the payloads of [transactions from before the genesis](../older-coin.md) like any others.

**Fix.** No such transaction counts as marked.
