# trailing-liars-keep-node-synced: most providers' slow clocks keep a node `synced` on a drip of old blocks

- **State:** open
- **Test:** `crates/protocol/tests/rules/age.rs::slow_clocks_make_no_drip_of_old_blocks_recent_for_a_node_that_has_seen_the_time_pass`, `crates/protocol/tests/rules/age.rs::slow_clocks_make_no_drip_of_old_blocks_recent_for_a_node_that_has_just_started`
- **Found by:** a model that tested the core, on real processes; 0.5.0 has it too

With no honest provider in reach, most of the roster set their clocks back and passed on old blocks one by one. A node with a right clock stayed `synced`, however old they were.

**Cause.** At each new block the node took the providers' word afresh for how fast its own clock was.

**Fixed.** The node keeps a least time, which goes on while it is awake, and no provider's clock counts as earlier. Liars can no longer fall further behind in that time. A second reader found that a restart undid that, so the time is saved too.
That time starts from the median of the last 11 headers, which gives liars about 5 more intervals. The newest header or [the providers' clocks](fast-clock-never-recovers.md) could stop a node whose clock is fast for good.

**What remains** is liars that trail already at the node's first start, or fall behind by the time that it is off or asleep, and then keep the chain's pace. The second test is its expected failure.
In one world the node's clock is right, and the providers trail by a day. In the other its clock is a day fast, and they are honest. Every byte and every reading of a clock is the same.
The manual promises that the second node recovers at the next block, also if its clock jumped while it was off. The second reader upheld this part. A monitor with a full node ends the fault by its headers.

It stays open although no fix is known, since it breaks a promise.
