# demo-sale-finds-no-bid: a sale in the demo now and then finds no bid to take

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/orders.rs::a_maker_whose_best_quote_has_just_gone_is_still_in_the_next_preview`
- **Found by:** a model that fixed the page

7 of 192 sales got `no_match` at a new preview, and nothing was signed. With four sellers that preview, pause and order, 6 of 122 did, each straight after
a maker had answered "the maker now quotes".

An order whose quote had just been filled or changed hid its maker's whole sheet until the next one came, about a second later. The page asks for a new
preview at once, and the demo has one bidder.

The node now shows the quote that the maker has named in place of the old one, and keeps the maker's other quotes. That order does not call the maker again,
and six such answers in a row still hide it. A maker that names an unsound quote is hidden at once.
