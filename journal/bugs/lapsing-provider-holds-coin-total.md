# lapsing-provider-holds-coin-total: A provider that keeps lapsing holds the base-coin total without end

- **State:** open
- **Test:** `tests/open-bugs/lapsing-provider-holds-coin-total.py`
- **Found by:** a model that followed up leads

No fix has been tried.

- **Promise:** W41, B16.
- **Steps:** One of three providers lacks its index for most of 100 blocks that a wallet missed. It pauses until it has just lapsed, runs for 8 s, and does so again.
- **Got:** The total is 0 at block 61 for 268 to 278 of 285 s, where the wallet has 5,000 at block 179. It is right for a moment at each lapse, and then goes back.
- **How often:** 3 of 3. With no pauses, the total is current after 92 s.
- **Cause:** `crates/search/src/searcher/stand_in.rs:143` clears a lapsed provider's timers, and `progress.rs:596` lowers the whole height at its return.
