# example-maker-stops-quoting-on-small-stock: the example maker stops quoting for good

- **State:** fixed
- **Test:** `tests/market/python.rs::the_maker_goes_on_bidding_when_its_tokens_are_worth_too_little_to_quote`
- **Found by:** a model that tested orders on the real programs

Takers left the bot 2 KST. Its ask was then under the dust limit, so every ladder was refused whole, and it never bid again.

**Cause.** It left out only a quote of 0 tokens.

**Fix.** It leaves out any quote that is worth less than the dust limit.
