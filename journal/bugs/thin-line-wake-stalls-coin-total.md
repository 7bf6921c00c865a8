# thin-line-wake-stalls-coin-total: on a thin line a wake gets no total

- **State:** open
- **Test:** `tests/open-bugs/search/thin-line-wake-stalls-coin-total.py`, which is run by hand
- **Found by:** a model that tested 0.7.0 on slow lines

On a 1 Mbit/s line with honest providers and relays, a laptop starts after 2,000 full blocks. It needs 4.7 MB, or 40 s. After 240 s it has received 30 MB and searched under 300 blocks. Its base-coin total is stale, and payments get `rescanning`. At 5 Mbit/s it takes 11 s.

**Cause:** `crates/messages/src/relay/fetcher.rs` asks for all tables at once, across every relay. It caps patience at 10 s and then asks further hosts for copies. Each call ends after a fixed 20 s (`crates/protocol/src/net/calls.rs`), so the full line carries replies that are then dropped.

The cure is one budget for the downlink, with deadlines that go by progress. It has not been built.
