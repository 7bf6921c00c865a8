# N19: sorting after a catch-up can unsync a node

- **State:** fixed
- **Test:** `crates/store/tests/store/snapshots.rs::a_rest_after_a_burst_leaves_its_sorting_to_a_task`
- **Found by:** a real run

The sorting that a burst puts off ran on the ledger's thread. On a full core the next block has waited 20 s behind it, and the node was unsynced meanwhile.

A rest now only queues that work, and tasks do it, a few at a time. A burst's memory is freed a little later. A rollback, or a block at a multiple of 100, still waits for the sorts that are under way.
