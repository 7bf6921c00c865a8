# pre-upgrade-copy-pays-twice: a folder that was copied before the upgrade waits only 5 s for the mempool, and pays a keyed order again

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/disk_faults.rs::a_copy_of_an_earlier_releases_folder_has_other_event_numbers_and_the_original_keeps_its_own`
- **Found by:** a model that tested the clients

A folder of release 7457b59 was copied. The original was upgraded and paid a rent with a key, and the copy was put back. While the provider's full node stalled for 8 s, the rent's repeat was paid again.

**Cause.** Such a folder has no marker, so only its files' times suggest that it is a copy. The node gave it new event numbers for that, but its [survey](put-back-folder-forgets-an-unmined-order.md) was that of a plain restart, which ends after 5 s.

**Fix.** It now counts as a copy for the survey too.

**The cost.** After a wrong guess, the first new key needs an answer from some provider, and waits up to 45 s for the others.
