# archive-skips-to-release: an archive that was down jumps to the next release

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/archives.rs::an_archive_keeps_the_blocks_under_the_snapshot_that_it_was_given`
- **Found by:** a model that tested the operator's tools

An archive ran with one true release, was down for 700 blocks, and started with the next. It lacked the blocks in between for good, and could not build a release at those heights.

**Cause.** The first start had [moved its ledger onto the release](provider-moves-onto-release.md). The next release might correct such a ledger, so the archive fetched it at once, and started from it.

**Fix.** The move no longer happens. An archive that an earlier version has moved takes the next release at once only if its log has that release's block. Otherwise it first replays from the genesis.
