# fast-miners-hold-fast-node: a node whose clock is fast stays unsynced once most miners have agreed with it

- **State:** open
- **Test:** `crates/protocol/tests/rules/age.rs::a_fast_clock_recovers_although_most_miners_once_agreed_with_it`
- **Found by:** a model that read a fix; no release had it

A laptop is a day fast, and the miners' clocks are an hour fast for 11 blocks. Once the headers have the right time again, every block reads `chain_quiet`. This was not run on real processes.

**Cause.** [The least time](trailing-liars-keep-node-synced.md) takes the median of 11 headers wherever the node's own clock has reached it, and goes on from there. So it stays an hour ahead.

It ends when the laptop's clock is put right, or the node has been off or asleep for as long as the miners were fast (`such_a_node_recovers_once_its_clock_is_put_right_or_it_has_slept_as_long`). Full nodes limit that to 2 hours.
