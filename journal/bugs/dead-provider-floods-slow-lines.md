# dead-provider-floods-slow-lines: one dead provider floods slow lines with whole blocks

- **State:** fixed
- **Test:** `lab/model/tests/thin_lines.rs::a_providers_outage_costs_a_thin_line_one_copy_of_each_whole_block`
- **Found by:** a model that tested 0.7.0 on slow lines

One of 14 providers dies just before three full blocks. A laptop on 1 Mbit/s with a wallet in use then takes in 6.5 to 16 MB, not 2.5, and is unsynced for 4 to 24 s. A later block takes 14 to 40 s, not 7.

**Cause.** The wallet reads the new blocks whole. It takes each for 300 KB (`crates/messages/src/objects.rs`), so after 3.25 s it asks one more relay, and then the next (`crates/messages/src/relay/fetcher.rs`). No call can be cancelled. Each answer is one frame of 0.9 MB, which holds up that relay's slices and heartbeats for up to 50 s.

**Fix.** A whole block is asked of one relay, comes in parts, and waits for the room that new blocks leave. A second relay is asked only if the first is late. [The journal](../fetchers-without-timers.md) has the figures.

**Cost.** The wallet still reads each such block once, until the provider lapses.
