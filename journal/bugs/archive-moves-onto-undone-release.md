# archive-moves-onto-undone-release: after a deep fork an archive takes its entries from the release

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/archives.rs::an_archive_does_not_move_onto_an_undone_release`
- **Found by:** a model that read the code

The chain forked below the release while an archive's replay was slow. The archive undid the release and moved onto it, so its entries were no longer its own. It could then vouch for a false release.

**Cause.** An archive [builds on no release's file](archive-falls-back-on-release.md), but an undone release is written as an ordinary table, and archives undid releases as other nodes do.

**Fix.** An archive keeps the undo steps for others, and does not apply them.

**The cost.** After such a fork an archive replays its log from its own last snapshot below the fork.
