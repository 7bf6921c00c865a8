# N6: with a slow clock, a node takes a frozen tip for recent for longer

- **State:** no fix possible
- **Test:** `crates/protocol/tests/rules/age.rs::a_clock_that_is_slow_by_the_tips_age_does_not_make_it_younger`, `crates/protocol/tests/rules/age.rs::a_slow_clock_makes_no_tip_younger_although_a_frozen_provider_agrees_with_it`, `crates/protocol/tests/rules/age.rs::a_slow_clock_makes_no_tip_younger_although_the_only_provider_in_reach_agrees_with_it`
- **Found by:** a model that read the project's journal and docs

A node that started judged its tip's age by its own clock alone, so a slow clock made a frozen tip look recent.

**Fixed.** A block that the node did not see arrive is also old if the clock of every current provider says so. A provider that is merely frozen keeps the right time.

One frozen provider with a slow clock still undid that, which was first judged beyond a fix. A block is now also old if most of the roster's clocks say so.

**The cost.** If most of the roster, or all that are in reach, have clocks about 13 intervals fast, a node that starts is unsynced until the next block. One whose own clock is slow stays so until it is set.

**What remains** needs a slow clock on the laptop and on a frozen provider, and no majority in reach with the right time. Beside that provider alone, the node has the very bytes that it would have had when the block was new.
The fault is bounded: the node is unsynced 13 intervals after it first shows a block, and at once if [monitors](stale-minority-is-believed.md) know of later blocks. The last test is the expected failure.

## Second reading

The remainder holds. Tried: the last saved time, which is only a lower bound, and relays' clocks, which anyone can supply.
The fix weakens another promise: a lying majority can now keep a node whose clock is slow unsynced beside an honest provider. The node has the same bytes in both cases, so it can't keep both.
