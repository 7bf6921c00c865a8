# second-raise-understates-fees: the page leaves the first child out of "Fees in all"

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/fees.rs::the_fees_in_all_count_every_child_that_pays_for_an_item_and_no_other_payment`
- **Found by:** a model that tried the page as a new user would

A trader raised a fee twice, each time by a child. The second preview showed 2,775 in all, and 5,352 was paid.

**Cause.** The node gave no `total_fee` for a child, so the page added the new fee to the item's own. Each child is an item of its own, so the first was left out.

**Fix.** The node gives the figure, to the page and the commands alike. It knows such a child by its shape, an unmined descendant with no output but change, so those of earlier releases count too.
A merge of base coin that spends the item's change has that shape, and also pays for the item.
