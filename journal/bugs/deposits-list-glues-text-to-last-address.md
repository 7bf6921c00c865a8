# deposits-list-glues-text-to-last-address: `deposits list` joined its closing line to the last address

- **State:** fixed
- **Test:** `tests/market/shops.rs::the_list_of_deposits_gives_its_cursor_a_line_of_its_own`
- **Found by:** a model that tested the public interfaces

The newest deposit's address ran on into "For later changes", and so was copied wrongly.

**Fix.** A line break follows the table.
