# slow-liar-keeps-clock-offset: one provider keeps an offset that has outlived the clock's error

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/age.rs::one_slow_liar_keeps_no_offset_by_which_to_pass_off_an_old_tip_later`
- **Found by:** a model that tried to refute the new rule

An owner accepted an offset of a day, and set the clock right during a stop of two days. The node then heard 13 of 14 providers give the right time, and kept the offset because the last was a day slow.
Beside that provider alone, it later read `synced` on a block that was 11 hours old. No release had this bug.

**Cause.** The offset was dropped only if every provider that the node heard was ahead of the corrected clock.

**Fix.** After a restart, most of the roster are enough. In the run that accepted the offset the node sees any setting of the clock itself, so one right clock still keeps it there. After a restart, a lying majority can undo the owner's step, which costs a refusal until the clock is set.
