# busy-makers-swaps-cancelled-after-reorg: after a fork, wallets cancelled a busy maker's swaps that only waited their turn

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/blocks.rs::a_swap_that_is_refused_after_a_fork_has_time_for_its_turn_before_it_is_cancelled`
- **Found by:** a model that tested the market

A fork of 6 blocks put back a chain of 126 swaps, of which full nodes take 25 in a block. The rest read refused for over 2 blocks and were cancelled,
and each cancellation that won killed all later swaps.

Starting the wait again whenever an ancestor confirms would serve only the maker, since a taker never learnt the swaps before its own. So the wait for
a refused swap now begins 12 blocks after the last reorganisation at the earliest. A chain comes back at least as fast as it was mined, so that covers
a fork of 12 blocks.

The cost: just after a fork, a swap that is really stalled stays open for up to 12 more blocks. Its owner can cancel it. The case passes, with its
trigger and without.
