# quote-row-changes-its-id: a chosen quote seems to have left the book once its stake is spent

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/listings.rs::a_quote_is_found_by_its_old_id_after_a_block_has_spent_its_stake`
- **Found by:** a model that tested the market

A row's id begins with its sheet's stake, which a mined split or fill changes. An order now follows the old id to the sheet with the same key, and the page follows `lasting_id`.
The id keeps its form, since programs read the output from it.
