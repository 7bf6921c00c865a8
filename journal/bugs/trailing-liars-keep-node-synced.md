# trailing-liars-keep-node-synced: most providers' slow clocks keep a node `synced` on a drip of old blocks

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/age.rs::slow_clocks_make_no_drip_of_old_blocks_recent_for_a_node_that_has_seen_the_time_pass`, `crates/protocol/tests/rules/age.rs::slow_clocks_make_no_drip_of_old_blocks_recent_for_a_node_that_has_just_started`
- **Found by:** a model that tested the core, on real processes; 0.5.0 has it too

With no honest provider in reach, most of the roster set their clocks back and passed on old blocks one by one. A node with a right clock stayed `synced`, however old they were.

**Cause.** At each new block the node took the providers' word afresh for how fast its own clock was.

**First fix.** The node kept a least time, which went on while it was awake, and no provider's clock counted as earlier. That left liars that trailed already at the node's first start, or fell behind while it was off.
In one world the node's clock is right, and the providers trail by a day. In the other its clock is a day fast, and they are honest. Every byte is the same, and the manual promised that the second node recovers at the next block.

**Fix.** [That promise is gone](../clock.md), and the least time with it. Providers' clocks never make a block younger. Both nodes give the reason `clock`, and only an owner can accept the providers' time.
