# paid-but-exit-1: `send` pays, and exits 1 with no word of it

- **State:** fixed
- **Test:** `tests/market/seeds.rs::output_that_cannot_be_written_leaves_a_new_wallet_locked_and_fails_no_order`
- **Found by:** a model that tested the API

A failure to write the output was passed on as the order's own. A command that has placed its order now exits 0.

The case that first showed it passes, with its trigger and without.
