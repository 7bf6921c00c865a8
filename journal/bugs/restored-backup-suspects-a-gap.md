# restored-backup-suspects-a-gap: a restored backup says for good that its search is not whole

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/guesses.rs::a_sale_whose_amount_is_only_claimed_is_no_sign_of_a_gap`
- **Found by:** a model that ran the audit

In the audit's `proofs`, with seed 660101 on 7c2424e9, a wallet was restored from a backup 5 s after a fork of 129 blocks. It restarted twice during its search.
For the last eight minutes it said that the search had not found all of its transactions. It gave no base-coin total and no CSV, and a final receipt became `unknown`. No figure was wrong.

The true coin of its `unknown` items is exactly what the history lacks, so the alarm looks false.

**Cause.** While most providers have not been searched, a sale whose known inputs don't cover its amounts is a sign of a hidden input. `is_whole_swap` took an input of unproved amount for one that covers nothing.
The test shows that with a sale that other software built. The audit's run was not repeated, so it is not certain that this was its cause.

**Fix.** The comparison uses the inputs' claims. A remainder has none, so a sale from a spent remainder on a receiving key still keeps the total unknown until most providers have been searched.
