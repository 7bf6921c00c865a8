# sleep-uses-up-providers-patience: A sleep uses up a slow provider's time, so the wallet reads whole blocks on waking

- **State:** open
- **Test:** `tests/open-bugs/sleep-uses-up-providers-patience.py`
- **Found by:** a model that followed up leads

No fix has been tried.

- **Promise:** W41: whole blocks only after one to two minutes.
- **Steps:** One of three providers is rebuilding its index. A wallet waits 3 s for it, and sleeps for 125 s.
- **Got:** Within 2 s of waking it has downloaded 5.5 MB, which is about every block that the provider lacks. The total is right; the cost is traffic.
- **How often:** 3 of 3. After a sleep of 5 s it downloads none in 30 s.
- **Cause:** `crates/search/src/searcher/stand_in.rs:126` ignores `online_since` for a provider that is present.
