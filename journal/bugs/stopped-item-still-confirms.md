# stopped-item-still-confirms: a preview said that it stopped a payment, whose first version then confirmed

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/cancelling.rs::a_preview_does_not_say_that_it_stops_an_item_with_a_version_that_goes_on`
- **Found by:** a model that followed up leads

The preview named an item if any one of its versions was evicted. It now names it only if all are, which also covers a live swap with several versions.
Otherwise it says that another version goes on.

The case passes, with and without its trigger.
