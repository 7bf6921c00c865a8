# high-fee-has-no-warning: a fee of a quarter of the price gets no warning

- **State:** fixed
- **Test:** `tests/market/slips.rs::a_preview_warns_of_a_fee_that_is_a_large_part_of_the_price`
- **Found by:** a model that used the page and the commands as a new trader

Previews of trades, offers and payments of base coin now warn if the fee is over a tenth of the coin that changes hands.
