# lying-pieces-test-fails-by-chance: a test of false snapshot pieces failed if its node replayed first

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/fetching.rs::a_node_whose_only_provider_lies_about_pieces_gets_the_snapshot_from_a_relay`
- **Found by:** a run of all tests on a loaded machine

**Cause.** The test requires that the node be unsynced after the first false piece. But the provider's full node had every block, and the log shows that the node synced from the genesis in 2 s, with no snapshot. That is right.

**Fix.** The node gets no bundle up to the release, so only a snapshot can sync it.
