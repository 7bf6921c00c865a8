# whole-table-tests-fail-under-load: two tests of releases fail on a loaded machine

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/archives.rs::an_archive_whose_ledger_began_at_a_release_gets_the_blocks_below_that`, `crates/provider/tests/together/release/corrections.rs::tables_that_have_absorbed_an_unsigned_release_are_not_kept`
- **Found by:** a run of all tests on a loaded machine

Both failed in their set-up with "it has no whole table". That step mined 10 blocks every 20 ms for up to 90 s, until the node had merged the release into a table of its own. The logs show that the provider fell silent once the mining began.

**Cause.** The miner did not wait for the node. With no pause at all, a node on a quiet machine had no such table after 1,000 blocks, and had one once the mining stopped. That the miner kept the simulated full node from answering is inferred from this and from the logs.

**Fix.** The step now waits for the node after every 50 blocks. The table comes by block 322. The tests' own assertions are unchanged.
