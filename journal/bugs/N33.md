# N33: a reorganisation of over 6 blocks could overfill a quote

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/claims.rs::no_reorganisation_however_deep_overfills_a_quote`, `crates/wallet/tests/trading/making.rs::a_quote_sells_out_although_the_output_of_its_failed_fill_is_gone`
- **Found by:** a model that read the project's journal and docs

A failed fill gives its amount back, to be traded only by a swap that conflicts with it. That tie ended once the rival was final, so a deeper fork
could hold both.

The tie now lasts as long as the quota. That alone would strand the amount once the tied output had been sold. But a chain that holds the failed fill
lacks every fill that descends from its rivals. So those are set against its amount, each token once, and only the rest stays tied.

The cost: if the owner pays the tied output away, or fills fail on one output for more than it holds, that part of the quote can't be traded until the
quote is given a new amount. It used to come back after 6 blocks.
