# raised-cancellation-keeps-cheap-spare: providers keep the cheap spare of a cancellation whose fee was raised

- **State:** fixed
- **Test:** `crates/provider/src/endings.rs::only_a_dearer_ending_takes_the_place_of_one_with_its_time`
- **Found by:** a model that tested the fix for [usual-cancellation-leaves-no-spare](usual-cancellation-leaves-no-spare.md)

A seller cancelled at rate 2, raised that to 7, and left. After a fork, providers sent the spare at rate 2, and the offer was sold.

**Cause.** A provider took a second spare only if that left under half as much.

**Fix.** It takes one that leaves under 255/256 as much. The least raise of a fee is more than that share of the largest reserve.

**Cost.** One output can make a provider write some thousand records, where it was some tens. Each must be a spare that is due, since endings that are not due cause at most two.
