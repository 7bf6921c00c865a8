# one-liar-hides-best-bid: one peer keeps a listing out of a node's book for as long as it likes

- **State:** fixed
- **Test:** `crates/market/tests/market/spreading.rs::peers_that_announce_a_listing_again_and_never_send_it_hide_it_for_one_turn_each`
- **Found by:** a model that tested the clients

A node's oldest peer announced the best bid first. At each `Want` it announced it again and sent an empty reply. The book lacked the bid while `complete` was true, and a sale got half the price.

A listing is asked of one peer at a time, and any reply counted as an answer, so the liar was always first in line again. A peer that was asked for a listing in vain may still be asked again,
since a note can be lost, but that no longer keeps the others from being asked. Each liar can so delay a listing once, by up to 3 s.

Ranking the peers by their failures would not do. A liar can mend its rank with listings of its own, and can time its reply to a moment when the honest peers are busy.
