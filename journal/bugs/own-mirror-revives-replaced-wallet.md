# own-mirror-revives-replaced-wallet: a folder's own, up-to-date mirror brings back the wallet that was replaced

- **State:** fixed
- **Test:** `crates/store/tests/journal_put_back.rs::a_folders_own_mirror_does_not_bring_back_the_journal_that_was_replaced`
- **Found by:** a model that tested the operators' tools

A folder was mirrored with `cp`, its wallet replaced, and the mirror brought up to date and put back. The replaced wallet opened. Release 0.5.0 did not do that.

**Cause.** The mirror keeps its stale marker. The present one is overwritten in place and stays an original, so only the stale one counted as put back.

**Fix.** A file with a fixed name notes the newest segment, so every copy brings its own. The journal that it names counts as put back too. The `replaced-` backup then settles the choice, or the node refuses.

**What remains.** A stale marker that 0.5.0 wrote has no note with it. That is the remainder of [undone-put-back-opens-wrong-wallet](undone-put-back-opens-wrong-wallet.md), which stays open for both.
