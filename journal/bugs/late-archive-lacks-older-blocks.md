# late-archive-lacks-older-blocks: a lite node that is given `--archive` late does not get the older blocks

- **State:** not a bug
- **Test:** none
- **Found by:** a model that tested Kestrel, as a lead

That is so, by the code. `--archive` stops a node from dropping blocks, and from starting on a release. A lite node fetches only the blocks that its ledger needs, so one that has a ledger already gets nothing older. It does go back if that ledger still stands on a release's file, or rests on run proofs.
Only a provider [fills such a gap](archive-never-mends-its-log.md), from its full node.

No balance depends on the older blocks, and `snapshot build` refuses a height whose blocks are missing. The manual and the option's help promised every block since the genesis. They now say that a lite node must have the option from its first start.

**What the verdict leaves out.** The promise was narrowed, and the node is as it was. It takes the option without a word about the blocks that it lacks, and the refusal of `snapshot build` then says that an archive can build any height.
