# changing-splits-carry-a-block: splits with short gaps can still make a node show an invalid block

- **State:** open
- **Test:** `crates/protocol/tests/rules/splits.rs::splits_that_leave_other_providers_each_time_carry_no_block`
- **Found by:** a model, with random splits in the rule tests; it has not been shown on real nodes

Three of seven providers back an invalid block that has real work. Six splits each leave other providers in reach, with gaps of 0.8 to 2.9 s between them. In 3 of 4,800 such runs the node showed the block.
The honest providers answer at once, so [the argument for dead providers](two-splits-carry-a-block.md#what-remains) does not excuse it.

These three runs have not been traced. In three others, a gap closed just before the call for which a backer's statement then counted.

**A possible fix,** not tried: call at the instant of each statement. That costs dials, which already [swamp providers](full-fleet-does-not-recover.md) in a full fleet.
