# full-disk-forgets-withdrawal-of-release: after a moment's full disk, `release verify` passes a withdrawn release

- **State:** fixed
- **Test:** `tests/operator/downloads.rs::a_withdrawal_counts_although_the_disk_refused_its_notice`
- **Found by:** a model that tested the operators' tools

**Cause.** A failed save of the notices was repeated only when more news came.

**Fix.** The node repeats the save every 5 s, which also covers rosters. That alone left the answer wrong while the disk was full, and after a stop meanwhile. So an empty file, which needs no room, names the serial of the unsaved notice, and `release verify` heeds it.
