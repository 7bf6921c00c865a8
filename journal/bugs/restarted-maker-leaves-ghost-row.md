# restarted-maker-leaves-ghost-row: after a restart a maker's old row stayed in the book through a change and a withdrawal

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/listings.rs::after_a_restart_a_maker_replaces_or_empties_its_old_listing`
- **Found by:** a model that tested the market

The output that the last sheet stood on was kept only in memory. After a restart the node chose its largest, and never replaced the sheet on the
other. The wallet now saves that output whenever it changes, so the next run replaces or empties the same sheet. Release 7457b59 can't read the new
record. The case passes, with its trigger and without.
