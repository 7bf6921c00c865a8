# G3: a change of a quote sold more than was meant, if the quote traded after the preview

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/changes.rs::a_new_amount_is_refused_if_the_quote_has_traded_since_its_preview`
- **Found by:** a model that tested the page

A new amount counts from the change on, and nothing tied the change to its preview. So 600 that were sold meanwhile were quoted again.

The preview now gives the number of the quote's `fills`. A change that names an amount and passes that back is refused with `changed` if there has
been another. A change of the rate alone is never refused so, or the old price would stand.

The page's form no longer asks for an amount with a new price. If one is typed, the page sends `fills`, and the preview says that it comes on top of
what has been traded. The tests are `tests/page/consent.js`, "changes a quote's price alone without adding to its amount" and the one after it.
