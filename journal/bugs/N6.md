# N6: with a slow clock, a node takes a frozen tip for recent for longer

- **State:** no fix possible
- **Test:** `crates/protocol/tests/rules/age.rs::a_clock_that_is_slow_by_the_tips_age_does_not_make_it_younger`
- **Found by:** a model that read the project's journal and docs

A node that starts judges its tip's age by its own clock. In one world that clock is 100 minutes slow, and frozen providers with right clocks sign a tip that is 100 minutes old. In the other it is right, the tip is new, and the honest providers' clocks are 100 minutes fast.
The node has the same bytes and the same clock in both, and must be synced in the second. Going by the providers' clocks would not help either, since frozen providers can sign any time.

The fault is bounded: the node counts elapsed time too, and is unsynced 13 intervals after it first shows the block. A clock that is behind the header itself is plainly wrong, and the node then goes by the providers'. The test is the expected failure.
