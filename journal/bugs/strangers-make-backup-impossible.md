# strangers-make-backup-impossible: strangers' large transactions push a backup past its limit

- **State:** open
- **Test:** `crates/wallet/tests/trading/disk_faults.rs::a_strangers_large_transaction_adds_little_to_a_backup`
- **Found by:** a model that tested the API

2,100 transactions of 98 KB, each paying the wallet a little, made a backup of 279 MB. The command and `/restore` take 256 MiB, and the owner can't shrink the wallet. The words still restore it.

The wallet keeps each whole transaction that pays it, in memory and in the journal, and a backup is the whole journal. No fix has been tried. A mined stranger's transaction could be cut down to the outputs that concern the wallet, if a recovery can fetch the rest again.
