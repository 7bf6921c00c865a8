# sale-before-its-opening-has-two-items: an older copy lists one sale twice, once as an empty payment

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/random.rs::a_sale_has_one_item_if_it_is_found_before_another_copys_version_of_its_opening`
- **Found by:** the wallet's random tests, on a fresh seed

A folder from before the bump of an offer's opening was put back. A liar showed the sale and hid the opening, so the sale got an item of its own.
When the opening was found, it joined the offer's old item, which then read sold too. The other item stayed as a `send` of nothing, with the same txid.

An item can't be taken back. So an opening whose end already has an item no longer joins the old one: that item becomes the offer's, as after a restore from the words, and the old one reads `conflicted`.
