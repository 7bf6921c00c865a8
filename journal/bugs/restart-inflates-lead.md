# restart-inflates-lead: a restart turned a lead of 1 into a lead of 5

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/rivals.rs::no_restart_lengthens_a_lead`
- **Found by:** a model that tested the core, on real processes; 0.5.0 has it too

An invalid branch had 5 blocks against its dissenter's 4. The node restarted while that provider was down, and confirmed the branch.

**Cause.** With no tip for the dissenter, the lead was measured from the disputed block's parent.

**Fix.** It is then measured from the saved [rival](../standing-noes.md#the-other-side).
