# empty-cell-turns-amount-into-decimals: an empty quoted cell makes `send-many` pay 0.25 for 25

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::an_empty_cell_never_turns_an_amount_into_decimals`
- **Found by:** a model that checked outside systems

**Cause.** The rest of a line that began with a quote was taken whole as the amount.

**Fix.** The `csv` crate splits the cells. A line with anything after its second cell is refused, and empty cells there are ignored.

A model that tried to break this fix found [heading-units-still-paid-as-coin](heading-units-still-paid-as-coin.md).
