# remembered-lead-passes-off-frozen-tip: liars that set their clocks back once pass off a frozen tip at later starts

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/age.rs::providers_that_set_their_clocks_back_at_a_new_block_pass_off_no_old_tip_later`, `crates/protocol/tests/rules/age.rs::providers_that_trail_by_a_day_from_the_start_pass_off_no_old_tip_later`
- **Found by:** a model that attacked changes which it had not written

Most providers set their clocks back while a node with a right clock sees an ordinary block arrive. The node [saves the difference](fast-clock-waits-after-an-absence.md) as its own clock's lead.
They then freeze at a later block. By the corrected clock that block lies in the future, so the node was synced on it at every start, for as long as the lead that the liars had chosen.

**Fix.** The lead is measured against the block's own time if that is later than the providers', and after a jump against elapsed time. It is not applied to a block that was mined over a minute after the corrected time.
Each block therefore passes for recent during one span of 13 intervals. The cost is that a node with a fast clock waits for the next block if its tip's miner had a fast clock too.

The node [no longer remembers a lead](../clock.md) by itself.
