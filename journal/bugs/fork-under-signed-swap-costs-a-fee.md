# fork-under-signed-swap-costs-a-fee: a taker pays to cancel if a fork comes just after it has signed

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/blocks.rs::a_fork_that_lengthens_the_chain_under_a_signed_swap_costs_its_taker_nothing`
- **Found by:** the audit, with seed 8413

A fork of 6 blocks gave a signed swap at least 48 unconfirmed ancestors. The maker's check refuses over 24. It took any failure for its own lag, since it lacked the taker's block, and so said "busy" for 10 s.

The maker now signs whatever the chain's length, and the swap waits for its block. A fork could also unmine a seller's tokens, whose parents the maker had then not been shown. A taker that is told to wait now
sends its parents anew (`a_fork_that_unmines_a_sellers_tokens_under_its_signed_swap_costs_it_nothing`).

A fork can still [cost a cancellation](K14.md) if it takes the taker's own parents out of every mempool, or unmines over 24 that the maker does not know. The maker can't tell such coins from made-up ones.
