# N19: sorting after a catch-up can unsync a node

- **State:** open
- **Test:** `crates/store/tests/store/snapshots.rs::a_rest_after_a_burst_leaves_its_sorting_to_a_task`
- **Found by:** a real run

The sorting that a burst puts off runs on the ledger's thread. On a full core the next block has waited 20 s behind it, and the node was unsynced meanwhile. No answer is wrong. No fix has been tried.
