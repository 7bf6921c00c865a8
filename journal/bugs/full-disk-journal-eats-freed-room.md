# full-disk-journal-eats-freed-room: failed rewrites of the journal eat all the room that is freed

- **State:** fixed
- **Test:** `crates/store/tests/journal_copies.rs::a_write_that_a_full_disk_refuses_takes_no_room_and_never_comes_back`
- **Found by:** a model that tested the operators' tools

Each failed write abandoned its segment, each retry made two more files, and past 16 segments every call tried a rewrite and left its remains.

A failed write is now cut off and its segment used again. A start removes the remains that earlier releases left, and needs no write to open the wallet.

The case that first showed it passes, with its trigger and without.
