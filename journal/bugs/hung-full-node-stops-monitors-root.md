# hung-full-node-stops-monitors-root: a monitor's hung full node stopped its root, and every total beside a dead provider

- **State:** fixed
- **Test:** `crates/provider/src/index/tests.rs::a_monitor_waits_for_no_block_of_a_hung_full_node_and_still_takes_its_late_answer`
- **Found by:** a model that tested the system, on real processes

One provider was down, and two monitors stood in for it. When one monitor's full node was paused, its root stood still, and so did every base-coin total. Killing that full node did no harm.

**Cause.** The monitor asked its full node for each block first, and waited out the call's 60 s before it asked a provider.

**Fix.** It waits 2 s, and asks the full node nothing more until that call has ended. A late answer still counts, so a slow full node can give blocks that no provider has.

**Cost.** While the full node hangs, about one block in each time-out takes 2 s longer.
