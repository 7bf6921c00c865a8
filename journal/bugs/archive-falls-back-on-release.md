# archive-falls-back-on-release: an archive with a damaged table starts from the release

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/archives.rs::an_archive_that_loses_its_tables_starts_from_the_genesis_again`, `crates/provider/tests/together/release/archives.rs::an_archive_whose_ledger_began_at_a_release_gets_the_blocks_below_that`
- **Found by:** a model that tested the operator's tools

An archive whose whole table was damaged took the entries of a false release that it held only to serve. It also never got back lost blocks below the release.

**Cause.** The release's file had the most work, and the store did not know of archives. The check of the log began where the ledger had begun.

**Fix.** An archive builds on no release's file, and checks its log from the genesis. An archive that stood on such a file replays the history once.
One whose tables have already absorbed a release keeps them, and compares them as any provider does.
