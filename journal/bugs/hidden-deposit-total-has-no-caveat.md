# hidden-deposit-total-has-no-caveat: `kestrel balance` gives a liar's total with no warning

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures/totals.rs::no_total_is_wrong_while_the_only_honest_provider_is_unheard`
- **Found by:** a model that followed leads

One provider hid a deposit while the other two were down. After 45 s, `kestrel balance` gave 0 in the words of a sure total.

**Cause.** Only the JSON had `unheard_providers`.

**Fix.** The command calls such a total unsure, and says why.

The total itself is still wrong, which is the first limit of promise 1. A header can't prove that a block lacks a plain payment. To give no total while any provider is unheard would let one dead or lying provider hold every total without end.
To give none while most are unheard would help here, but it would take the total from a node that hears only the one honest provider. Monitors can't help, since an honest provider that is truly down leaves the liars just as free.

**What remains.** The total is called unsure, but it is still given, and can be wrong. The test shows that, as an expected failure. `src/trade/balance.rs::a_total_is_called_unsure_while_a_provider_is_unheard` covers the warning.
