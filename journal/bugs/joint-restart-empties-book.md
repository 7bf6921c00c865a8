# joint-restart-empties-book: A restart of all providers together drops absent sellers' offers

- **State:** open
- **Test:** `tests/open-bugs/joint-restart-empties-book.py`
- **Found by:** a model that read public reports

No fix has been tried.

- **Promise:** Standing offers "sell while your laptop is shut" (`docs/trading.md`), and a listing lasts 10,000 blocks (`docs/market.md`). For a new wire version, the changelog and `docs/provider.md` have all providers upgrade together.
- **Steps:** A seller lists a standing offer and stops. The only provider and the only other node stop cleanly, and start again. Three blocks are mined.
- **Got:** The book is empty 30 s later. One real upgrade from 0.4.0 did the same, until the seller came back. Relays also carry the book, but after a change of the wire they must restart too. No page warns sellers.
- **How often:** 3 of 3. The control passes.
- **Cause:** Every start makes an empty book (`crates/node/src/market/mod.rs:72`). Providers save endings, and no offers.
