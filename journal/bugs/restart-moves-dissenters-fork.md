# restart-moves-dissenters-fork: A restart makes a dissenter's live chain pass for dead

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/notes.rs::a_restart_that_loses_a_dissenters_headers_does_not_move_the_fork_up_to_its_dissent`, `crates/protocol/tests/rules/notes.rs::a_restart_that_loses_a_dissenters_headers_does_not_move_the_fork_up_to_the_shown_block`
- **Found by:** a model that read the vote's last changes

An honest provider proved a tip 30 blocks up its own branch, and dissented from a block whose header the node lacked. The node restarted, with only a liar in reach, and showed that liar's invalid branch of 200 blocks as uncertified.
The honest side had over a twentieth of that work, so promise 3 demanded a refusal. No release had the bug.

**Cause.** A side was saved only once the opposed branch was known, and a restart keeps only the ledger's headers. The node then took the side to begin just under the dissent, which left out all of its work below that.

**Fix.** A noted provider whose tip is off the shown chain has its side of that chain saved too. A side that was not saved begins where the shown chain ends, if that is below the dissent.
[The search](../explore.md) missed it, since its truthful providers dissent only at a branch's first block.
