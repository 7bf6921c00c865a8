# copy-replaces-acknowledged-payment: a running copy replaces another's acknowledged payment, although it has a free coin

- **State:** open
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_wallet_with_no_sign_of_its_copy_spares_the_coin_of_that_ones_payment`
- **Found by:** a model that followed leads

One copy paid at rate 5. A restored copy paid someone else at rate 10 from the same coin, 20 s later, and the first payee got nothing.

**Cause.** A copy asked providers for unmined orders only once in a run.

**Fix.** A wallet with any sign of another copy now asks again before each preview and each order without a key, and waits up to 1 s. The case passes, and so does `a_running_copy_spares_the_coin_of_a_payment_that_was_made_after_its_start`.

**What is left.** The original has no sign of its copy until a block holds one of that copy's transactions, so it can still replace the first. A copy also misses orders of the last 5 s, and lists that take over 1 s.
To ask before every wallet's every preview would add a visit to all providers and a reading of their mempools to each. The cure is for a submission to name what it may replace, and for the wallet to choose again if providers refuse it.

**Cost.** Such a wallet's previews take up to 1 s longer, and visit every provider at most once in 5 s.
