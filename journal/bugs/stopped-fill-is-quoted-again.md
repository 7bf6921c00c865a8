# stopped-fill-is-quoted-again: a quote takes back a fill that its owner was told to order again

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/quotes.rs::a_fill_that_its_maker_was_told_to_order_again_does_not_return_to_its_quote`
- **Found by:** a model that tested the market

A maker cancelled a payment whose change a fill had spent. The preview said to order that fill again, and the maker did. The old quote took the amount back too, so 800 KST were sold where 400 were meant. Release 0.5.0 does the same.

**Cause.** The items that a preview names in `stops` [stopped their limit orders](stopped-lots-are-offered-again.md), but a quote took them for failed fills.

**Fix.** The quote saves such a fill as stopped, and counts its amount once whether or not it is mined. The rest of the quote goes on.

**Cost.** A new kind of record in the wallet's file.
