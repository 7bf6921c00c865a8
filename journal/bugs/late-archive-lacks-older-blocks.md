# late-archive-lacks-older-blocks: a lite node that is given `--archive` late does not get the older blocks

- **State:** open
- **Test:** `tests/operator/archives.rs::a_lite_node_that_becomes_an_archive_late_gets_the_older_blocks`
- **Found by:** a model that tested Kestrel, as a lead

`--archive` stops a node from dropping blocks, and from starting on a release. A lite node fetches only the blocks that its ledger needs, so one that has a ledger already gets nothing older. It does go back if that ledger still stands on a release's file, or rests on run proofs.
Only a provider [fills such a gap](archive-never-mends-its-log.md), from its full node. No balance depends on the older blocks, and `snapshot build` refuses a height whose blocks are missing.

It was first called no bug, and the manual was changed to say that a lite node must have the option from its first start. An [independent reading](../changed-checks.md) found that this only narrowed the promise.
The node now logs the height from which it has every block, and the refusal of `snapshot build` names a provider's archive. The test requires both before it fails.

**What is left to try.** The node could drop its ledger and replay from the genesis, but would then stay unsynced on a network in which no provider keeps an archive. Fetching old blocks beside a current ledger avoids that, and was not built.
