# beaten-taker-pays-beside-a-fork: a taker that lost a race paid for a cancellation, with both sides at work

- **State:** fixed
- **Test:** `crates/market/tests/market/live.rs::a_share_under_a_lowered_amount_conflicts_with_the_older_ones_that_could_use_it_up`
- **Found by:** [the last check](../independent-check.md#the-last-check-050)

Three takers sold 16, 22 and 19 KST to one bid of 40 within 0.3 s, just as the maker changed its ladder and a fork of 2 blocks came. The first two were filled. The third had signed, was told that the maker quoted 2 KST, and paid 237 units to cancel.

**Cause.** A lost race is free only if the winner's swap spends a coin of the loser's. The maker could give shares that lacked such a coin in two ways, and the record does not tell which it was:

- After a change of the amount, it tested each older share against that share's own, larger amount. Fills of older shares count against the new amount too, so they could use up a newer share's.
- After a fork, the displaced share's coin was unconfirmed and had no verdict yet. The new share then left it out, and nothing noticed. `no_share_displaces_another_without_the_coin_that_a_fork_has_left_unconfirmed` tests that.

**Fix.** Shares that stay beside each other must fit the smallest of their amounts. A share must spend each displaced coin that is unspent, and its taker is told to wait while one can't be spent. Only a swap that would need more than 12 inputs goes untied, or a caller who never finishes could block a large quote.

**Cost.** Just after a fork, a taker may wait for the providers' verdict on the maker's coin.
