# one-liar-sets-quiet-fee-rate: on a quiet chain, one liar sets the fee rate

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/totals.rs::one_liar_does_not_set_the_fee_rate_where_the_others_have_no_estimate`, and `providers_that_have_said_nothing_yet_do_not_lower_the_fee_rate`
- **Found by:** a model that read the code

Two honest providers had no estimate, and a third named 2,000. The wallet paid 100 units a virtual byte in place of 2, and `underpays` stopped every trade with `--yes`.

**Cause.** A provider with no estimate was left out of the median.

**Fix.** One that is heard counts as asking the fallback. That is what it means: it names a rate as soon as its mempool or its last blocks ask for more. A liar gains nothing, since it could name 1. A provider that is not heard yet is still left out, or a wake in a spike would underpay.

**Cost.** While most providers' full nodes are too new to estimate, the rate follows only their mempools and full blocks.
