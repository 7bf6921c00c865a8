# index-rebuild-sends-wallets-for-blocks: An honest provider's index rebuild sends idle wallets for whole blocks

- **State:** open
- **Test:** `tests/open-bugs/index-rebuild-sends-wallets-for-blocks.py`
- **Found by:** a model that followed up leads

No fix has been tried.

- **Promise:** B6. W41 and W42 allow it.
- **Steps:** One of three providers is away for 500 blocks of 22.9 MB in all. It returns, and rebuilds its index at two blocks a second. Two wallets have already searched those blocks with the others.
- **Got:** Both totals go back 500 blocks for 90 to 120 s. Each wallet then downloads 13 to 18 MB.
- **How often:** 3 of 3. If the provider keeps its index, they download under 0.1 MB.
- **Cause:** `crates/search/src/searcher/stand_in.rs:129` allows 1,024 revisited blocks, whether or not the provider is making progress.
