# paused-guest-confirms-old-block: a node in a paused virtual machine reads `synced` on an old block

- **State:** fixed
- **Test:** `crates/provider/tests/together/following.rs::a_paused_virtual_machine_has_slept_though_only_its_wall_clock_shows_it`
- **Found by:** a model that compared the code with what is reported of WSL2

A guest is not told that its host sleeps, and its boot clock stops. A gap in that clock was the node's only sign of a sleep, so it read `synced` 17 to 27 blocks behind, for up to 15 s.

**Fix.** A forward jump of 3 s in either clock is a wake, and ends the view's lease. A clock that is merely set forward costs one round.

Adding the jump to elapsed time would have needed one change for all timers. But a clock that is set forward by a day would then make the shown block a day old, and a provider would sign times that no correction brings back.

**What remains.** Until the guest's wall clock has been corrected, no clock shows the pause, and the node takes up to 19 s to miss its providers.
