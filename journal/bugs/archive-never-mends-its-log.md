# archive-never-mends-its-log: a power cut or one bad bit leaves a hole in an archive for good

- **State:** fixed
- **Test:** `crates/provider/tests/together/history.rs::an_archive_gets_back_the_blocks_that_its_log_has_lost`, `crates/store/tests/store/bundle_log.rs::a_gap_that_is_mended_later_joins_the_blocks_around_it`
- **Found by:** a model that tested the operator's tools

An archive lost the end of its bundle log in a power cut. Its releases then had undo data for 200 of 566 blocks, and one run was never made. With one wrong bit in an old segment, `snapshot build` failed.

**Cause.** Only the ledger's replay fetched bundles, and it needs none under its newest snapshot.

**Fix.** An archive reads its log through after each start and once a day, and takes what is missing from its full node.

**The cost.** That is one pass over the log in the background, which has not been measured at full size. A provider that is no archive still keeps such a hole until it ages out.
