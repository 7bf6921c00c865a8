# refused-swap-reads-unsigned: a completed swap that providers refused read `signed`, with an old txid

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/refused_swaps.rs::a_swap_that_providers_refuse_reads_as_its_complete_version`
- **Found by:** a model that followed up leads

An unsigned version is never sent, so it was never refused, and outranked the complete one. A complete version now ranks first.

The case paused its taker past the 3 s in which providers must vouch for a maker's coins, which now fails the swap. A copy that delays only the answer to the taker, by 2.93 s, and does not pause
fails on 7457b59, and passes now. The original's control passes.
