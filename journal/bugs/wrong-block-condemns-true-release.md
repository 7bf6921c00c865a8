# wrong-block-condemns-true-release: a wrong block in the network file makes nodes call a true release false

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/audits.rs::a_wrong_block_in_the_network_file_does_not_make_a_true_snapshot_false`, `crates/provider/tests/together/release/audits.rs::a_node_that_finds_its_snapshot_false_stops_and_will_not_start_on_it_again`, `tests/snapshot.rs::two_unlike_nodes_build_the_same_bytes_and_verify_accepts_only_those`
- **Found by:** a model that tested the operator's tools

A maintainer pinned a true release by hand, and left the last release's block in the network file. `snapshot verify --reproduce` passed. A node with `--verify-release` called the release false, ended with exit code 0,
and refused that pin even after the file was put right.

**Cause.** The node replayed to the block in the network file, which the pin does not cover, and nothing compared that block with the snapshot's.

**Fix.** The node replays to the block that the snapshot names, and so `--verify-release` now fetches the snapshot if it is missing. `snapshot verify` refuses a network file that misstates the block or the size.
A node that finds its release false now ends with that error.
