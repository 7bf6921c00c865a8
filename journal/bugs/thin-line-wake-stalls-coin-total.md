# thin-line-wake-stalls-coin-total: on a thin line a wake gets no total

- **State:** fixed
- **Test:** `lab/model/tests/thin_lines.rs::a_wake_takes_little_more_than_its_bytes_on_any_line`, and `crates/messages/tests/swarm/lines.rs`
- **Found by:** a model that tested 0.7.0 on slow lines

On a 1 Mbit/s line with honest providers and relays, a laptop starts after 2,000 full blocks. It needs 4.7 MB, or 40 s. After 240 s it has received 30 MB and searched under 300 blocks. Its base-coin total is stale, and payments get `rescanning`. At 5 Mbit/s it takes 11 s.

**Cause:** `crates/messages/src/relay/fetcher.rs` asks for all tables at once, across every relay. It caps patience at 10 s and then asks further hosts for copies. Each call ends after a fixed 20 s (`crates/protocol/src/net/calls.rs`), so the full line carries replies that are then dropped.

**Fix.** The fetcher asks a further host only when the protocol says that one is late, which a full line never makes it, and a call that progresses does not end. [The journal](../fetchers-without-timers.md) has the figures. Such a wake still takes [too many headers](headers-are-fetched-many-times-on-thin-line.md).
