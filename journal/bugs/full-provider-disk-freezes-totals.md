# full-provider-disk-freezes-totals: one provider's full disk held back every returning wallet's base-coin total

- **State:** fixed
- **Test:** `crates/provider/src/index/tests.rs::on_a_full_disk_the_newest_blocks_are_served_from_memory_and_the_rest_count_as_pruned`
- **Found by:** a model that tested the operator's tools

One of three honest providers had a full disk for 150 blocks. A wallet that had been away, and one that was restored, got no current total until that disk had room.

The provider's index added no block once a merge could not be written. Its ledger went on in memory, so it stayed current, and wallets wait for every provider that they hear.

The index now goes on adding blocks, and keeps the newest 512 in memory while merges fail. If that leaves a gap, then after 45 failures in a row it tells wallets that it is pruned below those,
as for [an unreadable block](unreadable-block-stalls-restore.md). It reads the gap again when a merge succeeds. The cost is the memory for 512 blocks, at 8 bytes for each input and taproot output.

With [tables](../provider-index.md), it keeps 200 MB of them in memory.
