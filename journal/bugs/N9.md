# N9: a swap on a seller's removed parent stayed `pending`

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/cheating.rs::a_reorganisation_at_each_step`, `crates/wallet/tests/trading/random_market.rs::a_swap_on_a_withheld_parent_that_a_fork_has_removed_ends`
- **Found by:** a model, in the project's own journal

The buyer never saw that parent, so it can't prove the swap dead. The node cancels it, but did not if a later swap shared an input with it, even one that providers refused,
or if its own coins came from a removed transaction too. Both now get a cancellation ([K22](K22.md)). In the second case it can be mined only if those coins return, which [K16](K16.md) covers.
