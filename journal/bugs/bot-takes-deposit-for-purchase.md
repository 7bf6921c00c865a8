# bot-takes-deposit-for-purchase: after a deposit, the example bot sells at a ninth of its price

- **State:** fixed
- **Test:** `tests/market/trading.rs::the_example_bot_quotes_both_sides_and_earns_its_margin`
- **Found by:** a model that played a desk's week

**Cause.** The bot took every change of its balance for a trade.

**Fix.** It sums the history's fills of quotes.
