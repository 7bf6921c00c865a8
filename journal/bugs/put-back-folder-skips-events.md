# put-back-folder-skips-events: after a folder is put back, a resumed stream misses events and gets no error

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/disk_faults.rs::a_copy_of_a_folder_has_no_open_quote_and_other_event_numbers_and_a_restart_keeps_both`
- **Found by:** a model that tested the clients

An older copy replaced the data folder, and gave out the same event numbers again. A client that resumed with `Last-Event-ID` got 200, and none of three deposits.

The node took a copy for a folder that had only been stopped, since the bytes are the same. The files are not: the file system says when it made each. The [marker](K19.md) now has its own time of birth in its name,
and a marker that is younger than that is a copy. The wallet then opens as from a backup, which gives its events new numbers. It also ends the copy's quotes, whatever providers know of a withdrawal.

**The cost.** A maker that moves its folder to another disk must post its quotes again.

**What it can't see** is K19's limit: a disk image, a copy that keeps times of birth, as some on macOS do, and a file system that has none. Take a client that resumes after event 20.
In one world it read that event from this folder, and in the other from a later state that the image has undone, while the page read this folder's. The node gets the same requests.

| Option | Why not |
|---|---|
| Put a hash of the events into the stream's `id` | Programs that read the id as a number would break, and `?after=` has only the number |
| Go by the inode's number | Some file systems give new ones at each mount, so every restart would end the quotes |
| Go by the folder's own time of birth | It misses files that are copied into an emptied folder |
