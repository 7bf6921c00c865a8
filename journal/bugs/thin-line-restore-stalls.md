# thin-line-restore-stalls: on a thin line a restore gets no total

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/full_lines.rs`, and `lab/model/tests/thin_lines.rs::a_wake_takes_little_more_than_its_bytes_on_any_line`
- **Found by:** a model that tested 0.7.0 on slow lines

On a 0.3 Mbit/s line with 14 honest providers, a restore has no base-coin total after 240 s and 8 to 9 MB. With one provider the same restore takes 43 s and 1.4 MB. At 0.5 Mbit/s it took 163 s and 9.2 MB. A longer chain has larger openings, so faster lines should suffer too.

**Cause:** `crates/search/src/searcher/errands.rs` asks one more provider for the same openings at least every 3 s, although the node's own line is what is slow. The copies share that line, and each call ends after a fixed 20 s (`crates/protocol/src/net/calls.rs`).

**Fix.** An errand asks a further provider only when the protocol says that one is late, and the first good opening withdraws the other calls. Time in which the line is full counts against no provider in the search. [The journal](../fetchers-without-timers.md) has the figures.
