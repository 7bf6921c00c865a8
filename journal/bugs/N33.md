# N33: a reorganisation of over 6 blocks can overfill a quote

- **State:** open
- **Test:** `crates/wallet/tests/trading/claims.rs::no_reorganisation_however_deep_overfills_a_quote`
- **Found by:** a model that read the project's journal and docs

A failed fill gives its amount back. Until its rival is final, that amount is traded only by a swap that conflicts with it. After that any output may
trade it, so a deeper fork can hold both.

Keeping the tie for good closes this, and was worked out on paper but not built. Once the tied output has been sold, the amount could never be traded
again, so a taker could use up a quote with a few failed swaps, on no fork at all. Setting later fills against the failed ones that they exclude mends
one failure, but not several on one output. Both swaps are at the quoted price.
