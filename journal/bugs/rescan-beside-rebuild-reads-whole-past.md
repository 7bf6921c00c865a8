# rescan-beside-rebuild-reads-whole-past: A rescan downloads the whole chain while one honest provider rebuilds its index

- **State:** open
- **Test:** `tests/open-bugs/rescan-beside-rebuild-reads-whole-past.py`
- **Found by:** a model that followed up leads

No fix has been tried.

- **Promise:** B6. W42 allows it.
- **Steps:** A restored wallet has searched 1,500 blocks with all three providers. One rebuilds its index, at a block a second. Run a rescan.
- **Got:** The wallet downloads 13.6 of the chain's 14.2 MB, and takes over 90 s, although two providers answer every lookup.
- **How often:** 3 of 3. Without the rebuild it takes 3 s and under 0.1 MB.
- **Cause:** `crates/search/src/progress.rs:415` lowers `once_whole`, so the guard at `searcher/stand_in.rs:129` sees no revisited blocks.
