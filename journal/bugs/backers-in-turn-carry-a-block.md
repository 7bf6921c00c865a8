# backers-in-turn-carry-a-block: backers that were in reach one at a time outvoted an honest dissenter

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/splits.rs::backers_that_are_in_reach_one_at_a_time_do_not_outvote_a_dissenter`
- **Found by:** a model that followed up leads on real nodes

Each split left one dissenter and one backer in reach, and the backer changed every 2.3 s. After 9 s the node was synced at the invalid tip.

**Cause.** A round added up the witnesses of different calls.

**Fix.** Backers count together only if their dials of one [roll call](../standing-noes.md#the-roll-call) connected at the first try.
