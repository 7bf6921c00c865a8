# pruned-vouchers-let-one-liar-cut-total: one liar cuts a total beside honest providers that have pruned the block

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/pruned.rs::one_liar_cuts_no_total_beside_honest_providers_that_have_pruned_the_block`
- **Found by:** a model that tried to break a fix

One provider of three hid a block's deposits, and the two honest ones had pruned it. A desk that woke had a total of 0 for 2 coin at once, and its feed and export called that whole. Only the balance named the two as unheard. 0.7.0 does the same.

**Cause.** `skip_pruned` moves a provider's cursor over the blocks that it lacks, and the quorum of [the last sure block](../last-sure-block.md) reads cursors.

**Fix.** A provider vouches for no block that it was moved past. Its word on later blocks counts again once those that it lacked are sure, which the monitors' root makes them.

**The cheaper cure was unsound.** It capped a provider only where its own table had a hit that nobody proves. A provider that has lost its index of those blocks has no table, and the liar would still have been believed alone.
A provider that has kept its index still vouches for blocks that it has pruned, unless it has such a hit.

**Cost.** Without monitors, a restore beside providers that lack its first blocks has `found` and no total.
