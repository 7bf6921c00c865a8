# first-order-after-block-misses-quote: a node that was not following the book misses a quote just after a block

- **State:** open
- **Test:** `crates/market/tests/market/trading/faults/blocks.rs::a_first_order_just_after_a_block_finds_a_quote_whose_stake_that_has_spent`
- **Found by:** a model that tested the fix of [block-hides-best-quote](block-hides-best-quote.md)

A taker that had just started ordered as soon as it showed the block with the cheap maker's last swap. In 8 of 24 orders it paid a dearer maker 50% more, within its limit and with no warning. After a pause of 2 s it never did.

That block spends the stake of the maker's sheet, and the new sheet takes about 0.4 s. An order waits for it only if its own book had the old one. Carriers leave the old one out of their best rows, and still say that they have left out nothing better.

No fix has been built. Two were weighed:

- A carrier could say that it is not sure of its book while any sheet awaits its successor. In a busy market that is so after every block, so every first look would then wait up to 3 s.
- The best rows and the answer to a comparison could name the best rate that is awaited, and the order could wait if most carriers name one that beats its choice. That changes the market's messages, and is the one to try.
