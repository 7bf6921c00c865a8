# thin-line-restore-stalls: on a thin line a restore gets no total

- **State:** open
- **Test:** `tests/open-bugs/search/thin-line-restore-stalls.py`, which is run by hand
- **Found by:** a model that tested 0.7.0 on slow lines

On a 0.3 Mbit/s line with 14 honest providers, a restore has no base-coin total after 240 s and 8 to 9 MB. With one provider the same restore takes 43 s and 1.4 MB. At 0.5 Mbit/s it took 163 s and 9.2 MB. A longer chain has larger openings, so faster lines should suffer too.

**Cause:** `crates/search/src/searcher/errands.rs` asks one more provider for the same openings at least every 3 s, although the node's own line is what is slow. The copies share that line, and each call ends after a fixed 20 s (`crates/protocol/src/net/calls.rs`).

The cure is one budget for the downlink, with deadlines that go by progress. It has not been built.
