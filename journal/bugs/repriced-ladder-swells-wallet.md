# repriced-ladder-swells-wallet: Re-pricing a ladder swells the wallet's files, its backup and each start's memory for good

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/compaction.rs::repricing_stops_swelling_the_files_and_a_mirror_of_the_folder_opens_the_newest`
- **Found by:** a model that ran stress tests

Each re-pricing of a ladder of 64 quotes added 10 KB to the wallet's files. At one call a second that is 870 MB a day, and in ten days the backup is too large to restore.

**Cause.** Each call records every rung anew, with an event for each, and the journal was only ever appended to.

**Fix.** The node [compacts the journal](../wallet-compaction.md) once old prices make up a third of it. A rung that has not changed is not recorded again.

**Cost.** The call that sets off a compaction waits until the journal is written anew. The file has one more kind of record. A call with an idempotency key still adds that key, which is kept for good.
