# G7: a sale had the time of its listing in the history and the CSV

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/guesses.rs::a_sale_has_the_time_of_the_sale_and_not_that_of_its_offer_or_quote`
- **Found by:** a model that tested the page

An offer's sale and a quote's last fill take over the listing's item, and kept its time. Such an item now has `traded_at`: the time of the sale's
block, or of the fill's signing. The CSV and `kestrel history` give that.

Changing `time` itself was built first. The lab's checker then reported lost items, since it knows an item by its time, as other programs may. A last
fill that an earlier release signed keeps the quote's time.

The page shows and sorts by `traded_at` too: `tests/page/odd-replies.js`, "lists a sale at the time of the sale, and not of its offer".
