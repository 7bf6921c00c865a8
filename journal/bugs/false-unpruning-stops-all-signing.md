# false-unpruning-stops-all-signing: Beside pruned providers, one liar stops a wallet from signing

- **State:** open
- **Test:** `tests/open-bugs/false-unpruning-stops-all-signing.py`
- **Found by:** a model that played bad peers

No fix has been tried.

- **Promise:** B16, W38. docs/search.md: a wallet with a gap still signs, and a liar that claims its pruned blocks back holds only totals and the CSV (L36).
- **Steps:** A wallet missed blocks that all five providers have pruned. It has a gap, and signs. Then one provider answers the wallet's probe, and answers the next lookup with 12 blocks and 1.5 million strangers' hits.
- **Got:** Every payment gets `rescanning`, "has reached block 51", for all 200 s watched. The node is synced, asks the liar for no further lookup, and says that it waits for the four honest providers.
- **How often:** Every run.
- **Cause:** crates/search/src/searcher/mod.rs:356 takes any `Listing` as proof of the lost blocks, and starts a rescan. progress.rs:438 then forgets how far the wallet had seen, and line 576 leaves the liar as the only provider that answers. pages.rs:273 punishes junk with a pause, 13 minutes here, in which the liar has not failed. By the code, each such answer buys another pause for 12 blocks.
