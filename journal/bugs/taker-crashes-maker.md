# taker-crashes-maker: a stranger's word on its coin's value crashed a maker, again after each restart

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/claims.rs::a_maker_refuses_a_coin_whose_claimed_value_no_full_node_would_take`
- **Found by:** a model that reviewed the design

A taker said that its input was worth 2^63 units. The maker signed and saved the swap, and overflowed when it came to price the cancellation.

The gate before every signature now bounds the sum of the inputs, and wants it to cover the outputs. A maker also refuses a fee that a default full
node would. The unasked cancellation no longer multiplies any figure of the taker's, so a file that already holds such a swap opens and runs.

The case passes, with its trigger and without. It would pass with the unspent check's fix alone, so the test hands the false values straight to the
wallet.

A wallet that release 7457b59 had poisoned this way was then opened by the new build, beside `litecoind`. It ran on through three blocks, refused a
bump in words, and cancelled the swap on request for 476 units.
