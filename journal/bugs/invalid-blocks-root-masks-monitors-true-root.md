# invalid-blocks-root-masks-monitors-true-root: the total stalls below invalid blocks that monitors have signed

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/monitors_roots.rs::roots_of_invalid_blocks_above_the_target_hide_none_of_its_own`
- **Found by:** a model that tried to break a fix

One provider was down. Another backed two invalid blocks, which the monitors indexed before the full nodes refused them. The total then stood still until the valid chain was as high, although all monitors had signed its root.

**Cause.** A root above the node's target may be that of its next block, so the highest counted as the best. The search got only that one, and hosts passed on no lower one.

**Fix.** The root of the target's tip ranks first, both among those that a node keeps and for the search. A host passes on any root that none on its own chain outdates.
A node that has just woken can't know that the higher block is invalid, so the rule does not ask.
