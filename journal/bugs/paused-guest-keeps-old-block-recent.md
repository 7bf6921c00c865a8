# paused-guest-keeps-old-block-recent: after a virtual machine's pause, a node confirms a block that is a day old by every clock

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/age.rs::a_pause_that_only_the_wall_clock_shows_does_not_keep_a_block_recent`
- **Found by:** a model that tested the core

The node was `synced` at a block that was 144 intervals old.

**Cause.** The deadline that the providers' clocks had given the block was in elapsed time, which stood still.

**Fix.** A wake drops that deadline, so the providers' present clocks must give it again, as after a restart.

**Cost.** A node whose clock is fast needs most of the roster after each sleep.
