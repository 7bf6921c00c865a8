# trailing-liars-keep-node-synced: most providers' slow clocks keep a node `synced` on a drip of old blocks

- **State:** open
- **Test:** `crates/protocol/tests/rules/age.rs::slow_clocks_make_no_drip_of_old_blocks_recent_for_a_node_that_has_seen_the_time_pass`, `crates/protocol/tests/rules/age.rs::slow_clocks_make_no_drip_of_old_blocks_recent_for_a_node_that_has_just_started`
- **Found by:** a model that tested the core, on real processes; 0.5.0 has it too

With no honest provider in reach, most of the roster set their clocks back and passed on old blocks one by one. A node with a right clock stayed `synced`, however old they were.

**Cause.** At each new block the node took the providers' word afresh for how fast its own clock was.

**Fixed.** The node keeps a least time, which goes on with its elapsed time, and no provider's clock counts as earlier. Liars can no longer fall further behind while it runs.
If their clocks were slow from its start, the least time is the median of the last 11 headers, which gives them about 5 more intervals. The newest header would have let one miner stop a node whose clock is fast.

**The cost.** A node whose elapsed time and wall clock both gain 13 intervals in one run is unsynced until its clock is set or it restarts.

**What remains** is liars that trail already when the node starts, and then keep the chain's pace. The second test is its expected failure.
In one world the node's clock is right, and the providers trail by a day. In the other its clock is a day fast, and they are honest. Every byte and every reading of a clock is the same.
The manual promises that the second node recovers at the next block, also if its clock jumped while it was off, so nothing that it saved helps. A monitor with a full node ends the fault by its headers.
