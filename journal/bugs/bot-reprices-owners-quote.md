# bot-reprices-owners-quote: The example bot takes over its owner's own quote, and offers it at a fifth of the price

- **State:** open
- **Test:** `tests/open-bugs/bot-reprices-owners-quote.py`
- **Found by:** a model that tested the operators' tools

No fix has been tried.

- **Promise:** No id; docs/market.md recommends the bot.
- **Steps:** Post an ask of 5,000 KST at 100,000 units each. Run `market_maker FOLDER --tokens 100 --price 2000000`.
- **Got:** The owner's item becomes 100 KST at 20,200 each. Also, `market_maker FOLDER --stop` exits 2, as it demands `--tokens` and `--price` (the script prints that, and does not judge it).
- **How often:** 2 of 2. Without the bot the quote stays.
- **Cause:** examples/market_maker.rs, `turn`, takes the first negotiating item of each kind for its own.
