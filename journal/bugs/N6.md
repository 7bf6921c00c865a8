# N6: with a slow clock, a node takes a frozen tip for recent for longer

- **State:** no fix possible
- **Test:** `crates/protocol/tests/rules/age.rs::a_clock_that_is_slow_by_the_tips_age_does_not_make_it_younger`, `crates/protocol/tests/rules/age.rs::a_slow_clock_makes_no_tip_younger_although_a_frozen_provider_agrees_with_it`
- **Found by:** a model that read the project's journal and docs

A node that started judged its tip's age by its own clock alone, so a slow clock made a frozen tip look recent.

**Fixed.** A block that the node did not see arrive is also old if the clock of every current provider says so. A provider that is merely frozen keeps the right time.

**The cost.** If every provider in reach has a clock that is about 13 intervals fast, a node that starts is unsynced until the next block.

**What remains** needs a frozen provider whose clock is slow too, or one that lets old blocks out one by one. The node then has the bytes of a world in which its own clock and that honest provider's are right, and the other providers lie about the time.
The monitors' clocks could break that tie, but every node would have to ask them whenever liars named another time, and two false monitors could then stop it.
The fault is bounded: the node is unsynced 13 intervals after it first shows a block. The second test is the expected failure.
