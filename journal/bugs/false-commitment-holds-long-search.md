# false-commitment-holds-long-search: a silent provider with a false commitment holds a restore's base coin

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/hearings.rs::one_block_convicts_a_false_index`, `crates/wallet/tests/trading/figures/hearings.rs::a_liar_that_draws_out_each_step_holds_no_restore`, `crates/wallet/tests/trading/figures/hearings.rs::a_commitment_that_is_missing_stale_odd_or_changing_holds_no_restore`, `crates/wallet/tests/trading/figures/unhelpful.rs::a_false_commitment_holds_no_search_of_over_1_024_blocks`
- **Found by:** a model, while it designed the commitment

A provider answered no wallet, and signed a commitment that no other could open, or none. A long search gave no base-coin total. The first fix read every block whole, which took a day and 300 GB.

**Cause.** A commitment could not be refuted without its signer's answers, and its signer owed none.

**Fix.** The provider owes the steps of a bisection, which one block ends. [Hearings](../hearings.md) has the rule and its cost.
