# copys-repeat-misstates-price: a copy answered a market order's key with a wrong price and no fee

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/keys.rs::a_copy_gives_no_figure_for_a_swap_that_it_does_not_know`
- **Found by:** a model that checked a record of clients' calls

A swap had a price of 1,000,000 and a fee of 16,350. Restored words gave the price as 1,016,350, which was above the order's limit, and the fee as 0.

**Cause.** A fill read its item's unknown figures as zero. A copy can't see the maker's inputs, so it can't tell the fee from the price.

**Fix.** Such a price and fee are null, and so are their sums. If even the tokens are unknown, the key gets `key_used_elsewhere` with the item's id.
The preview of any other order that is placed, and has an unknown figure, gets `wrong_state`.
