# price-flag-means-whole-amount: `--price` was a hidden name for `--for`, and `--yes` signed at any price

- **State:** fixed
- **Test:** `tests/market/slips.rs::yes_signs_no_price_for_one_token_as_that_of_all`
- **Found by:** a model that used the commands

`sell 1000 --price 0.00025 --yes` sold all 1,000 KST for 0.00025 coin. With `--rest`, the command warned that the price was 99% below recent swaps, and signed.

**Fix.** `--price` is refused with its reason. A preview says whether its price is *far*, and `--yes` then signs only with `--allow-far-price`. The one function through which every command gets consent decides that.

**The factor.** The warning begins at 10%. Refusing there would stop scripts whenever the market moves, and their owners would add the flag for good. The least slip of a unit or a digit is a factor of 2, so the refusal begins at 1.5.
Listings on the trade's own side count only if there are no swaps and nothing to trade with, since a silly ask costs its maker nothing.

**What no node can know.** With no swap and an empty book, there is no price to compare with.
