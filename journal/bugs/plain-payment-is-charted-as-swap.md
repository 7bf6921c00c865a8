# plain-payment-is-charted-as-swap: a payment whose coin output comes first is charted as a swap

- **State:** fixed
- **Test:** `crates/market/tests/market/prices.rs::a_payment_whose_coin_comes_before_its_tokens_is_no_swap`
- **Found by:** a model that tested 0.7.0

`kestrel lab faucet COIN_ADDRESS TOKEN_ADDRESS` put a trade on the chart.

**Cause.** A swap was told by its outputs alone.

**Fix.** It must also have two inputs, since each side brings one. Other software can still pay from several inputs in just the shape of a swap, and nothing in a block tells the two apart. Kestrel's own payments put tokens first.
