# unreadable-roster-revives-dropped-provider: a read error on `roster.notices` took a node back to its first roster

- **State:** fixed
- **Test:** `crates/node/src/services/roster/mod.rs::notices_that_cannot_be_read_are_tried_again_and_never_count_as_none`
- **Found by:** a model that tested the core

After one `EIO` at a start, a node confirmed the stale block of a provider that the maintainer had dropped.

**Cause.** A file that could not be read at the first try counted as empty, [as `votes.json` did](unreadable-votes-forget-dissents.md). `release verify` read the same file in the same way.

**Fix.** A start tries each small file of the folder several times. If `roster.notices` still can't be read, the start, `provider check` and `release verify` stop with an error that names it.

**Cost.** A lasting read error on that file keeps the node from starting until its owner acts.
