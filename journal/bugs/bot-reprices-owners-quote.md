# bot-reprices-owners-quote: The example bot takes over its owner's own quote, and offers it at a fifth of the price

- **State:** fixed
- **Test:** `tests/market/trading.rs::the_example_bot_leaves_its_owners_quote_alone`
- **Found by:** a model that tested the operators' tools

**Cause.** The bot took the first open quote of each kind for its own.

**Fix.** It labels its quotes, and changes and counts only those. `--stop` needs no price.
