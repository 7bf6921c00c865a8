# audit-leaves-dissenters-on-a-dead-fork: an act of the audit gives its dissenters work that it says they lack

- **State:** not a bug
- **Test:** the audit's act `dissenters_side_is_dead`
- **Found by:** the audit, with seed 2803

The rule `served_nodes_get_synced` failed 64 times. Four providers dissented, and nodes stayed in `conflict` for 165 blocks, where the act expects work to overrule them after 100.

**Cause.** The act copies the chain to the dissenters' full node, and began above that node's own height of 164. A reorganisation had meanwhile replaced blocks 159 to 164, so nothing connected, and the dissenters stood on a side with six blocks of work.
That is over a twentieth of 100 blocks, so the nodes [began their count again](../../docs/spec/cross-check.md#when-a-no-stops-counting), as they should. The second count would have ended at about block 367, and the act ended at 365.

**The change.** The copy begins at the last block that both have. No rule, limit or seed has changed.
