# failed-preview-skips-price-check: `--yes --key` signed at any price if its preview failed

- **State:** fixed
- **Test:** `tests/market/slips.rs::yes_signs_no_trade_whose_price_was_never_checked`
- **Found by:** a model that read the code

An order with a key may be a repeat, so the command let no failed preview hold it up. If the cause had passed when the order arrived, the order was signed, and nobody had compared its price with the market.

**Fix.** A trade whose preview fails is not sent, unless `--allow-far-price` is given. A repeat has a preview whenever it would get its item, with one exception: a copy of the wallet that lacks some of the item's figures.
That refusal now has its own code, `already_placed`, and the command goes on after it.
