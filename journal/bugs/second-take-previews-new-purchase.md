# second-take-previews-new-purchase: a second `take` previewed a new purchase, and then gave the dearer first one

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/preview_keys.rs::a_second_take_previews_the_first_purchase_and_keeps_to_what_was_agreed`, `crates/wallet/tests/trading/preview_keys.rs::a_preview_with_a_key_shows_what_that_key_now_costs`
- **Found by:** a model that checked a record of requests

A buyer took an offer at a fee rate of 30, and previewed it again at 2. The preview showed a fee of 560, and the order that was held to it gave the first item, with a fee of 8,400.

**Cause.** Only the order looked for an earlier item. The same was true of a dry run that came with a used idempotency key.

**Fix.** A preview finds the item that its order would give, and shows that item's figures with a warning. A second `take` whose `agreed` is cheaper than the first purchase gets `changed`.
A repeat with the order's own key still gives its item whatever `agreed` says, since `changed` would tell the client that nothing was placed.
