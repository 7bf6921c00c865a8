# routes-disagree-during-repair: balances say `local_fault` while the status says `catching_up`

- **State:** fixed
- **Test:** `crates/node/src/view.rs::a_read_that_meets_damage_during_a_repair_gives_the_reason_of_the_status`
- **Found by:** the audit's rule `long_polls_end_at_a_change`, on 0.7.0

After a table was damaged, the two routes gave different cursors for as long as the repair took, so a long poll of one went on waiting after the other had changed.

**Cause.** A read that met damage replaced the view's reason, even when the node was already mending it.

**Fix.** Only a view that is still synced becomes `local_fault`. An unsynced one keeps its reason, and gives no figures.
