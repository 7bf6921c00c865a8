# offer-is-not-listed-if-seller-leaves: an offer was never listed if its seller left before the next block

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/listings.rs::providers_list_an_offer_whose_seller_has_left_unless_it_was_cancelled`
- **Found by:** a model that tested the wallet

The book takes only listings that stand on a ledger entry, so only the seller could list the offer, and only after the block.

The seller now gives the offer to every provider at once, in a new call, and again at each block until the opening is mined. A provider holds it only
if its full node has just accepted the opening and that output's owner has signed, so a place costs a fee. It drops it if it accepts a cancellation,
and lists it once the ledger has the entry.

The cost: the offer's signature leaves the node when it is signed, a block sooner than before. Providers hold 4,096 such offers, in memory. The case
passes, with its trigger and without.
