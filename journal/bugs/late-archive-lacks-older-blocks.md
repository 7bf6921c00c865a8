# late-archive-lacks-older-blocks: a lite node that is given `--archive` late does not get the older blocks

- **State:** fixed
- **Test:** `tests/operator/archives.rs::a_lite_node_that_becomes_an_archive_late_gets_the_older_blocks`
- **Found by:** a model that tested Kestrel, as a lead

`--archive` stops a node from dropping blocks, and from starting on a release. A lite node fetches only the blocks that its ledger needs, so one that had a ledger already got nothing older.
Only a provider [filled such a gap](archive-never-mends-its-log.md), from its full node.

It was first called no bug, and the manual was changed to say that a lite node must have the option from its first start. An [independent reading](../changed-checks.md) found that this only narrowed the promise.

**Fix.** A lite archive now starts from its newest snapshot under which the log has every block, or from the genesis. That also mends a log that has lost a segment.
It is unsynced until it has caught up, exactly as a new archive is, and needs the same old blocks from the providers.

**What lost.** Refusing `--archive` on such a folder would stop a whole archive from starting after one power cut, since the log is never synced. Fetching old blocks beside a current ledger would keep the node synced, and needs a second kind of download in the protocol.
